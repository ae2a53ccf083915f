# C11. On loopback, the token went in clear text to whoever listened on a node's port.

**How it showed.** While a node was down, a plain socket on its port received the operator's token four times.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** Both clients used plain HTTP on loopback, so nothing authenticated the server.

**Fix.** Both clients always use TLS. A port on loopback looks at a connection's first byte, and still takes plain HTTP from `curl` and browsers.

**Test.** `whoever_listens_at_a_dead_nodes_address_is_sent_no_token` in `crates/cli/tests/cluster/strangers.rs`.

**Cost.** A handshake for each connection on loopback, and encryption of its bytes. The Python client now needs `credentials/ca.pem` there too.
