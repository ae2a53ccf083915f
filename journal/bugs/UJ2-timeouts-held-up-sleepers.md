# UJ2. A row of timeouts held up a place's sleepers and cancellations

**Found by** an independent tester (a model), by reading [the tickets' code](../decisions/810-tickets.md).

A timeout waits up to 0.1 s for earlier steps, and the other alarms wait with it, because one record rouses one of each kind. But each timeout had its own 0.1 s.
While one owner kept a short step running and had a timeout every few hundredths of a second, the next timeout was always waiting already. The place then woke one sleeper for each timeout, whoever owned them.

**The fix.** A timeout's patience counts from the oldest overdue alarm of any kind, and it has none while a cancellation is being spread. The cost is that a running step may then be late, and run twice.
A record that rouses only a sleeper would avoid that, but needs a new format, and would leave the fault in place until `upgrade finalize`.

The test is in `crates/place/tests/transcripts/tickets_beside.rs`.
