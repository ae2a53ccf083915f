# CA9. A server is closed in the middle of a cleanup.

A server's method kept a generator in a variable, and raised. The generator had taken 3 from a row, and its `finally` called another server, travelled back and returned them.
The caller caught the exception and returned. The launch was `done` with no failures, and the row stayed at -3. If the caller fails instead, the cleanup is cut too, and the server is reported as cancelled.
With a plain object in place of `ref`, the row is 0 both times, as in CPython.

**Found by** an independent tester (a model), with random programs.

**Cause.** `_serve` (`machine/src/agent/waypoint.py`) replies inside its `except`, while the exception still holds the method's frames. Their generators close only afterwards, when the home takes the server for idle.
`close_servers_if_alone` (`place/src/home/cancel.rs`) then kills it: at once after a failure, and otherwise at its next wait for the home.

**Fix.** The home closes no server while one has answered a call and has yet to ask for the next, even if `main` has failed. That covers stored programs, and a generator in a method's result, which a change to `_serve` would not.

**Test.** `transcripts/held_children.rs`: `a_server_closes_its_methods_generators_before_it_is_closed`. From outside: `server_cleanups:caller-returns` and `caller-fails` in `tests/cases/`. Their controls use a plain object.

**Cost.** A launch ends only after such a cleanup. It changes what replicas do, so it holds only after `upgrade finalize`.
