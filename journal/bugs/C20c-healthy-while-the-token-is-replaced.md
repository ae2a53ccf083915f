# C20c. `status --wait-healthy` failed at random while the operator's token was being replaced.

**How it showed.** During the rolling restart that a new token needs, more than a third of the waits exited 2 with "the token is wrong".

A review of the operator's tools found it.

**Cause.** The status comes from any node that takes the token. But the wait ended with a request to one random node, whose refusal was final. It also failed while the only node with the new token was still starting.

**Fix.** After such a refusal the other nodes are asked. The wait fails only if every node refuses the token.

**Test.** The case `clients:healthy-while-the-operators-token-is-replaced`.

**Cost.** With a wrong token and a node down, the command waits, and says why, instead of failing at once.
