# H6. `inspect --full` on one failed agent killed the nodes that were asked

**How it showed.** An agent failed with 250 MB of zero bytes. Each node that was asked made a gigabyte of text, and then its JSON.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** The only limit on the text was 2 GiB, whatever the host had. Any number of requests could also fetch a state at once.

**Fix.** The trial of the rendering, in a child process, may take a sixth of the host's memory. A state that needs more keeps its short form, with `complete` false.
A request takes its turn before it fetches the state.

**Test.** The test in `crates/server/src/backstop/isolate.rs`, and the case `runaway:whole_state_is_shown`.

**Cost.** A very large state can be shown whole only by a node on a large host. It stays stored.
