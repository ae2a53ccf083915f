# CN10. An answered `GET` was sent for ever

**How it showed.** A reply with 101 headers never reached its agent. An early 413 to a large `POST` raised `InDoubt`, and two Content-Type headers made `.text` stop.

An independent tester (a model) found it.

**The cause.** hyper's defaults are strict, and it gives up at a failed write with the answer unread. Every error counted as no answer.

**The fix.** The driver takes 4,096 headers, folded and spaced ones, and skips invalid ones. It ignores a failed write, and reads on. A response that is invalid in the same way 12 times in a row raises `ValueError` ([decision 532](../decisions/532-which-failures-can-pass.md)).

**The tests.** `crates/cli/tests/cluster/responses.rs`.

**What it cost.** A fault that garbles a response at the same byte for over ten seconds now reaches the program.
