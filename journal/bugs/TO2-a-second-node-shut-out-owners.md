# Adding a second node shut out owners (TO2)

- **Found by:** an independent tester (a model).
- **How it showed:** After `node add` on a cluster of one, owners got no answer until the new node ran.
- **Cause:** Two answers were needed, although the second node had never started.
- **Fix:** That of [TO1](TO1-an-older-file-was-shut-out.md).
- **Test:** `rights:lone-node-is-trusted-in-the-end`, where one of two nodes answers.
- **Cost:** Until the second node runs, each new client waits 15 s.
