# TG12. `close` refused a body of `null` or of a line end.

**How it showed.** A client that is generated from the API's description sends `null` for no body, and got 400.

**Found by** an independent tester (a model).

**Cause.** The fix of CL1 gave the route an optional body, and took only an empty one for none.

**Fix.** The body is parsed as an `Option`, and white space counts as none.

**Test.** `crates/cli/tests/api/raw.rs`, where a batch's launchers are closed.

**Cost.** None.
