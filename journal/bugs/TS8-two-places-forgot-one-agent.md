# TS8. An agent ran twice after two places had forgotten it

**How it showed.** It had gone from one place through a second to a third. The first two went on from old copies, and only the second halted again.

**Found by** an independent tester (a model).

**Cause.** The audit took the second place's answer for complete, although that place had forgotten the hop too.

**Fix.** A place tells the coordinator if it may have forgotten something that it sent. Every other audited place that has agents, mailboxes or waiting launches then halts too. The same holds if a place is lost before it has answered, unless the audited one is then the only place. At first that one halted too, and a test of a cluster with two places failed. Looking for the agents elsewhere would not do, because they may have ended.

**Test.** `copied_files:two-places-forget-one-agent`.

**Cost.** Such a place must be declared lost even if none of its agents had left. It needs format 14.
