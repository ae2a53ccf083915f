# Local clusters that leave nothing behind

`run`, `night` and every end-to-end test start real processes. They must leave no process and no data however the owner
ends, and dozens must be able to start at once. These choices were reasoned, not measured: none is on a hot path.

**Ending with the owner.** A destructor covers a normal exit, and a signal handler Ctrl-C, but nothing in a process runs
after SIGKILL.

- `PR_SET_PDEATHSIG` is Linux's alone, fires when the *thread* that forked ends, and removes no files.
- A node could exit when its standard input closes. A paused node would not, and it removes no files either.
- Chosen: two small shells that each wait for the end of a pipe. One leads the nodes' process group and kills it. The
  other's pipe is also held by every node, so it removes the directory only after the last writer has gone. It costs two
  processes for each cluster, and needs `/bin/sh`.

**Ports.** Asking the kernel for port 0 gives a port that is free only until it is closed, and from the range that
outgoing connections draw on, so a node that is killed could lose its port before it returns. Lock files need a
directory that all users share. Chosen: blocks below that range, each claimed by binding the UDP port of the same
number, which TCP ignores and the kernel frees.

**Finding a detached node.** A pid file can name a process that has since become someone else's, and misses a node that
was started by hand. So it is written for scripts, and never read: a node is a process whose command line is
`serve DIR NODE`.
