# D14. A node whose store was deleted exited, and stayed down.

**The cause.** A node that finds damage in its store writes a mark there, and restarts itself. It exits if it cannot write the mark, so that it does not restart for ever. With the directory gone, it could not.

**The fix.** A store that is missing needs no mark, since the next start finds that it is behind the log (`server/src/store/failure.rs`).

**The test.** The case `store:deleted-while-running`.
