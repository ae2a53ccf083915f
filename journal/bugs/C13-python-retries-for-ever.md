# C13. The Python client retried for ever on a slow top level, and on a body that was too large.

**How it showed.** Both calls went on blaming the nodes of a healthy cluster.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** An upload was abandoned after 9 s, however often that had happened. Behind that, the node took any top level of over 6 s for a hang,
because it looked for its fuel on the wrong thread. A node closes the connection on a body over 40 MiB, so the client never read the refusal.

**Fix.** An upload is given a minute, and every timeout at a node that answers its probes doubles the time that is allowed. The child process that
tries a build counts the fuel of all its threads. Both clients check a body's size before they send it.

**Test.** `test_a_request_that_is_too_large_is_refused` in `python/tests/test_client.py`, and the case `clients:python-slow-top-level`.

**Cost.** An upload whose connection dies silently is repeated after a minute, and not after 9 s.
