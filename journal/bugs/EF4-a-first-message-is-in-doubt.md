# EF4. Python's `send` does not raise `LaunchEnded` once the home is lost.

**How it shows.** A launch ends, its outcome is read, and its home is later declared lost. A first `Client.send` to it raises a bare `Problem`, which speaks of an earlier try that never was.
The method is documented to raise `LaunchEnded`, as it does in release 0.4. So a program that catches that now fails.

**Found by** an independent tester (a model).

**Cause.** The receipts for messages. `server/src/http/send.rs` answers `outcome_unknown` if no place has a receipt, since it cannot tell a first try from a repeat.
The client can, but `python/waypoint/client/senders.py` passes the error on. `waypoint send` prints the same message.

**Test.** `late_sends:home-lost` in `tests/cases/`. Its control is `home-retired`.
