# H1. A launch whose agents kept spawning took the cluster down for good

**How it showed.** Each agent held 100 KB and spawned two more. All three nodes were killed for memory within seconds, and again at every start.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** A child was stored with no regard to any sum. Each thing had a bound of its own, and the only sum stopped only launches.

**Fix.** One account of memory. A place counts everything that it holds, by owner or by table (`place/src/ledger.rs`). A node adds up its places and its code, leaves
room for checkpoints and snapshots, and tells its neighbours what is free (`node/src/account.rs`). The leader lets an owner or a table grow only while it holds
less than six times what is free on the fullest of the place's nodes (`place/src/leader/room.rs`). So the largest holder stops first, and the others go on.
A step that does not fit waits. A launch that is itself much of the cause is stopped after 5 s, with `BudgetExceeded`.

Agents that store 100 MB at every step also killed their nodes, although nothing grew. So a step of over 8 MiB waits while a fortieth of a node's memory
is on its way to a disk or a peer.

We did not give each launch a fixed bound, because that would fail programs that work today on a large host, and many launches would still add up.

**Test.** `a_launch_whose_agents_keep_spawning_is_stopped` in `crates/place/tests/transcripts/room.rs`, and the case `runaway:fork_loop`.

**Cost.** A node now holds less than its host could at best: one place about an eighth of its memory, and all together about a third. Many small launches that
together fill a place wait until their owner forgets or cancels something. Each row that is written is looked up once or twice more. Records, states and packets have new fields.
