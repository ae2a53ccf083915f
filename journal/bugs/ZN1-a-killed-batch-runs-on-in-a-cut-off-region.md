# ZN1. A killed batch ran on in a region that was cut off.

**How it showed.** `cancel --kill` exited 0 after a second, and the agent then made 570 more calls.

**Found by** an independent tester (a model).

**Cause.** `cancel` succeeded once the registries and the homes had heard, and left the silent places to a letter. It took silent for stopped. The model proved only that every place is bound to hear, and had no agents.

**Fix.** It succeeds once every place that can run agents has heard, or the homes say that no launch is running (`server/src/http/stopping.rs`). Otherwise it names the silent places, and clients repeat it. The letter stays, for a client that gives up.

**Test.** `offline::a_region_that_is_down_holds_up_only_the_batches_with_a_home_there` expected the old answer, and now requires the wait. The model of registries has agents, the property `STOPPED` and the flaw `SilentMeansStopped`.

**Cost.** During an outage, `cancel` waits for the batch's cleanups, even if none is at the offline place. Nothing tracks where agents are, so it cannot know that.
