# C6b. Under a low limit on files, strangers at both of a node's ports could still take all of them.

**How it showed.** A node might open 512 files. With idle connections at its HTTP port and at its peer port, it had all 512 open, and `table load` could not
reach it for 15 s.

Who found it was not recorded.

**Cause.** Clients were held to half of the limit, but the peer port took 256 handshakes whatever the limit was.

**Fix.** Handshakes get at most a quarter of the limit.

**Test.** `test_strangers_at_both_ports_leave_a_node_some_files` in `python/tests/test_faults.py`.

**Cost.** A node that may open fewer than 1,024 files greets fewer peers at once.
