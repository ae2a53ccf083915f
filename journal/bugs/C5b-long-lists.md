# C5b. A few requests with long lists of tiny items killed a node.

**How it showed.** Seven uploads, each a list of ten million one-letter modules, took a node of 3,000 MB past its memory in three seconds.

Who found it was not recorded.

**Cause.** A body's bytes were reserved, but not what they became. A list was counted only once it had been parsed, at up to twenty times its size.

**Fix.** The node counts a body's items before it parses them, refuses more than 524,288, and reserves memory for the rest (`server/src/http/body.rs`). What is inside a row or an argument stays text, and does not count.

**Test.** `a_small_request_cannot_ask_for_much_memory`, in `crates/cli/tests/api/greedy.rs`.

**Cost.** A body is read once more.
