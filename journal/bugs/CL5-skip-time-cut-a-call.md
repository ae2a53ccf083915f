# CL5. The fixture's `skip_time` cut a call that was under way.

**How it showed.** A correct agent failed with `InDoubt` when its stand-in service took 0.3 s.

**Found by** an independent tester (a model).

**Cause.** The fixture listed the waits that count as moving, and the list lacked calls on resources and the copying of outcomes.

**Fix.** It lists the waits that are at rest. A call is at rest only if `stuck` gives a `trouble` for its resource.

**Test.** `test_skipping_time_waits_for_a_call_unless_its_service_is_in_trouble` in `python/tests/test_fixture.py`.

**Cost.** `skip_time` waits for a slow handler.
