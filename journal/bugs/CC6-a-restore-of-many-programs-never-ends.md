# CC6. A restore on fewer nodes never ends if the backup has many programs.

**How it showed.** Six nodes of 1 GiB took 42 versions of a small program, each with one waiting agent. The backup had under 60 MiB. Restored on three such nodes, which is the default number, the cluster never served.
The nodes used about 400 MB each. `status --wait` kept saying that the places have yet to be given the backup, and to run `status --wait`. Nothing can be cancelled or forgotten while a cluster loads.
The guide says that the machines may be fewer, provided that the places fit on their disks.

**Found by** an independent tester (a model).

**Cause.** `program` in `crates/server/src/http/restore.rs` stores each program as a client's upload, which `has_room_for_code` refuses with `busy` once programs take a quarter of the memory. A program that comes from a peer has no such limit.
The earlier programs stay pinned by `Load::Program`, so the client repeats its request for ever. Its message is that of the wait for service, and not the refusal.

**Test.** `restores:many-programs-on-fewer-nodes` in `tests/cases/` fails. `restores:many-programs-control` restores on six nodes, and passes.
