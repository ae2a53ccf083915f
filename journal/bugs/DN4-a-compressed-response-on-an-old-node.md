# DN4. A compressed response failed while a node of 0.3 led

**How it showed.** A program that 0.4 had built raised `ValueError`, "the response is damaged", for a sound gzip body.

An independent tester (a model) found it.

**The cause.** The library took a `Content-Encoding` header to mean that the host had failed to decode the body. Release 0.3 decodes none.

**The fix.** The library undoes `gzip` and `deflate` itself if the header is still there. The tester proposed giving `.content` the raw bytes instead, but a program that relies on the decoding would then get a wrong answer.

**The tests.** `a_body_that_a_node_of_release_0_3_has_left_compressed_…`, in `crates/place/tests/transcripts/services.rs`.

**What it cost.** A damaged body is tried twice. `br` and `zstd` still raise while 0.3 leads, and programs that 0.4 built keep their library.
