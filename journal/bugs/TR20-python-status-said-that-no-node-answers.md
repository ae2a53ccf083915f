# TR20. Python's `status()` said that no node answers, while three did

**How it showed.** With two of five nodes paused, about one new client in ten raised `Unavailable`.

**Found by** an independent tester (a model).

**Cause.** It asked the nodes in turn, and two silent ones used up its time.

**Fix.** It probes ever more nodes at once, as the command does, and asks those that answer. If a lone node is kept from the token, the error names it.

**Test.** `verdicts:python-status-beside-silent-nodes`, and `verdicts:status-beside-dead-nodes`.

**Cost.** One more request for each call.
