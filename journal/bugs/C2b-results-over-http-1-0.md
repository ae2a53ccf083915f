# C2b. Over HTTP/1.0, results that broke off looked complete

**How it showed.** A review of the clients found it. `curl -f --http1.0` was reading `/v1/batches/B/results?wait=true` when its node was stopped. It exited 0, with outcomes missing and no error.

**The cause.** That stream has no closing line, and relies on its last chunk to show that it is complete. In HTTP/1.0 a response simply ends when its connection closes.
The other streams are safe: pages and dumps say when they are `finished`, and every launch of a request has a verdict.

**The fix.** The route refuses HTTP/1.0. A closing line would not help a client that does not look for it, and would break those that take every line for an outcome.

**The test** is `results_are_refused_where_a_broken_stream_would_look_complete`, in `crates/cli/tests/api/raw.rs`. The other tests there now use HTTP/1.1.

**What it cost.** A client or proxy that speaks only HTTP/1.0 must use `pages`. A node cannot see that a proxy speaks HTTP/1.0 to the client behind it.
