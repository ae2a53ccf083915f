# Python took a new loopback host for another cluster (TO5)

- **Found by:** an independent tester (a model).
- **How it showed:** After `node add --host 127.0.0.2`, a client with the earlier `ca.pem` raised `WrongCluster` for that node.
- **Cause:** On loopback it asked for `localhost`, and got the certificate that names the new host.
- **Fix:** It asks for the node's own name everywhere but at `127.0.0.1` and `localhost`. Doing so there too broke a test whose local relay leads to any node.
- **Test:** `python/tests/test_removed_nodes.py`.
- **Cost:** The previous release's package still needs the new `ca.pem` for any new host.
