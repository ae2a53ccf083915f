# LM2. A few hundred kept batches killed every node

**Who found it.** An independent tester (a model).

**How it showed.** 400 batches with one launch at each of 600 places killed every node of 1 GiB. An hourly schedule makes those in 17 days.

**The cause.** Each place had five entries in its header for each batch that it had touched. No account had them.

**The fix.** From format 16 on, a flush moves the entries of ended batches to the store ([decision 1021](../decisions/1021-shelves.md)). What stays is counted, and a node whose headers take a quarter of its memory refuses launches.

**The test.** `kept_and_forgotten_batches_leave_the_header_from_format_16_on`, in the transcripts, and `a_node_with_large_headers_refuses_launches_but_lets_work_end`.

**What it cost.** Eleven new kinds of key in format 16. Before `upgrade finalize`, a cluster with many kept batches may refuse launches that it used to take. At a place that keeps the names of hundreds of cancelled batches, each step looks in the store for its own.

**What is left.** A loss recovery still passes the names of all kept batches through the memory of every place.
