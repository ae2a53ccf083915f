# C12. Every user of the machine could read a node's data.

**How it showed.** With the usual umask, another user found a loaded row in a node's log with `grep`.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** The node created its files with the default modes.

**Fix.** `serve` sets its umask to 077, which covers every file and directory that it creates, in a data directory that existed already too. A local cluster creates each node's `.log` file with the same mode.

**Test.** `other_users_cannot_read_a_nodes_data` in `crates/cli/tests/cluster/strangers.rs`.

**Cost.** A backup must run as the node's user, or as root.
