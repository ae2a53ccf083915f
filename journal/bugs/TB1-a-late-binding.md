# TB1. A late copy of a `bind` replaced a later one.

**How it showed.** After 4 s without a network, 30 of 33 payments went to the earlier of two services.

**Found by** an independent tester (a model).

**Cause.** The server opened the session that orders bindings when a request arrived, so the copy that arrived last won.

**Fix.** Both clients open the session, and send it in `Waypoint-Session`. It is a header because nodes of protocol 13 refuse an unknown parameter.

**Test.** `test_a_late_copy_of_a_request_does_not_replace_a_later_binding` in `python/tests/test_outside.py`.

**Cost.** One more request for each `bind` and `unbind`.
