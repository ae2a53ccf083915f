# H8c. A few dozen agents that stored some megabytes at each step killed their nodes, and kept other owners' launches from starting.

**How it showed.** Forty agents each replaced 5 MB of their state and slept for no time, again and again. All three nodes of 3,000 MB were killed for memory, and another owner finished nothing for a minute.
With a state that did not change, no node died, but no launch started at that place.

Who found it was not recorded.

**Cause.** There were three. Only a step of over 8 MiB waited for busy nodes, so each place could have 128 MiB of smaller ones on their way to the disks, in several copies, and every other record queued behind those.
A turn ran a step before it started a launch, and gave up once the record was full, which one such step made it. And a home started launches in their order, so under load one owner's thousands kept another's waiting.

**Fix.** A tenant loses its turn while 4 MiB of its steps are uncommitted, and a place takes no work while 32 MiB are (`place/src/leader/draft.rs`). While a node is busy, the first limit is the tenant's share,
and a larger step waits. Each round of a turn does one piece of every kind of work. Owners take turns to start their launches.

**Tests.** `an_owners_large_steps_go_to_the_disks_a_few_at_a_time_and_others_pass_them` and `an_owners_launch_waits_neither_for_anothers_large_steps_nor_for_all_its_launches`,
in `crates/place/tests/transcripts/sharing.rs`.

**Cost.** Many large agents of one tenant that take steps without leaving their place go no faster than 4 MiB, or one step, for each commit. Agents of 300 KB to 1 MB that did nothing but sleep took up to twice as long.
