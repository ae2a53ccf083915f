# KN27, KN28 and KN30. A key, a backup or an old `cluster.json` gives away more than it should.

**How it showed.** A certificate that `ca.key` signed for another site was accepted (KN27). A backup had a service's secret in clear (KN28). A removed machine was sent a new token while the others were paused (KN30).

**Found by** an independent tester (a model).

**Cause.** The authority has no limits on names. A binding is stored as it is given. A client that reaches no other node cannot tell that a listed one has been removed.

**Fix.** Open. No fix has been tried.

**Test.** The group `rights` of the cases, where each is expected to fail.

**Cost.** None yet.
