# C20d. With a wrong token and a node gone, `status --wait-healthy` never ended, and `status --wait` failed at random during a change of the token.

**How it showed.** With a wrong token, and a `cluster.json` that named a removed node, `status --wait-healthy` waited for ever. While the operator's token was being replaced, 8 of 20 `status --wait` commands exited 2.

A review of C20c's fix found both.

**Cause.** C20c's fix waits for any silent node, which may be the first to take a new token. It left out `--wait`, for which one random node's refusal was still final.

**Fix.** A token that every answering node refuses fails the wait once that has lasted a minute. `--wait` goes on if any node takes the token.

**Test.** The cases `clients:wrong-token-fails-beside-a-node-that-is-gone` and `clients:service-is-awaited-while-the-operators-token-is-replaced`.

**Cost.** If the first node with a new token takes over a minute to start, `status --wait-healthy` exits 2, and must be repeated.
