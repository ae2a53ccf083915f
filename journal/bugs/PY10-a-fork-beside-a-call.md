# PY10. A process that was forked beside a thread's call could never use the client

**How it showed.** A `multiprocessing.Pool` that was made while a thread made the first call hung for ever.

**Found by** an independent tester (a model).

**The cause.** The child inherited locks that are not the client's: that of `cached_property`, that of an import, and OpenSSL's.

**The fix.** A fork waits until no thread is inside OpenSSL, the resolver or the client's one late import. Sockets now wait outside OpenSSL, so a fork does not wait for a node. The TLS context has no lock, and a `Program` renews its own.

**The test.** `test_a_process_that_is_forked_beside_a_threads_call_can_use_the_client` in `python/tests/test_misuse.py`.

**What it cost.** A lock and a little Python for each read and write. A fork can wait for a look-up of a host's name, for up to 30 s.

## It still hung, now and then

**How it showed.** The tester's script was seen to hang again, although the test passed. It did not in 560 runs here. A script that forks twelve times beside threads which come and go hung within 40 s.

**The cause.** `gdb` showed the child in `ERR_clear_error`, waiting for a lock of OpenSSL's. A thread takes that lock as it ends, in a destructor that the C library runs after Python is done with the thread. The client's roll call ends three threads in its first call.

**The fix.** A thread that has used OpenSSL through the client says so as Python drops its state, and a fork waits until `/proc` no longer lists it. The harder script then ended in all of 955 runs.
Calling `OPENSSL_thread_stop` was rejected, since it needs a symbol that a static build hides.

**The test.** `test_a_process_that_is_forked_as_a_thread_ends_inherits_no_lock_of_it`.

**What it cost.** One look at `/proc` for each thread that ends. A thread of your own that has used OpenSSL, and never the client, can still do this to a fork, as it can in any Python program.
