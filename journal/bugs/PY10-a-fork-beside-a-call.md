# PY10. A process that was forked beside a thread's call could never use the client

**How it showed.** A `multiprocessing.Pool` that was made while a thread made the first call hung for ever.

**Found by** an independent tester (a model).

**The cause.** The child inherited locks that are not the client's: that of `cached_property`, that of an import, and OpenSSL's.

**The fix.** A fork waits until no thread is inside OpenSSL, the resolver or the client's one late import. Sockets now wait outside OpenSSL, so a fork does not wait for a node. The TLS context has no lock, and a `Program` renews its own.

**The test.** `test_a_process_that_is_forked_beside_a_threads_call_can_use_the_client` in `python/tests/test_misuse.py`.

**What it cost.** A lock and a little Python for each read and write. A fork can wait for a look-up of a host's name, for up to 30 s.
