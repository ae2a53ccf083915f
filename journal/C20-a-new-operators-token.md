# C20. Changing the operator's token failed an owner's running `launch` (C20b, for writes, is open)

**How it showed.** In [the check of the promises](111-checking-the-promises.md). After the token's file was replaced and the nodes were restarted, an owner's `launch` and a write of the Python client were refused as `forbidden`.

**The cause.** Seals are keyed by the operator's token, and the clients kept the name under which they had first uploaded the program.

**The fix.** The old seals must stay void, because whoever has the old token can forge them. But having a program's text is all that its seal proves. So when a request to launch is forbidden, both clients upload the program
to that node again. If it gets another name they go on, and otherwise the refusal stands. They keep a name for each node, since the nodes may be restarted in turn.

**The test.** The case `clients:launch-outlasts-a-new-operators-token`, which runs both clients.

**The cost.** One more upload before a forbidden launch is reported.

**What is left (C20b).** Nothing but its seal shows whose a session is, so no node can renew that seal, and a write that is repeated in a new session may apply twice. The operator's token is the only secret that all nodes share.
A fix needs a second one, which the API never shows, or places that record each session's owner. The first changes every deployment, and the second the log and the places' states. Neither was built.
The case `clients:write-outlasts-a-new-operators-token` is expected to fail.
