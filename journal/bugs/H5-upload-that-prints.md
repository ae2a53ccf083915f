# H5. An upload of 93 bytes killed the node that built it

**How it showed.** A top level printed 100 MB between imports, again and again. The node reached 3.9 GB.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** At each import the builder moved the output out of the machine's budget. The trial in a child process judged only time and crashes.

**Fix.** A build fails once it has printed 64 MiB, which is also a launch's limit. The child gives up once it has taken a third of the host's memory, and the upload is refused.

**Test.** `a_top_level_cannot_print_without_bound_between_its_imports` in `crates/compiler/tests/limits.rs`, the test in `crates/server/src/backstop/isolate.rs`, and the case
`runaway:upload_that_prints`.

**Cost.** None that we measured.
