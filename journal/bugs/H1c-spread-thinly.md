# H1c. A launch that was spread over many places, or a batch of small greedy launches, waited for ever at the limit of memory.

**How it showed.** A launch left an agent or a row at one place after another, until its nodes were full. It neither went on nor failed. The same happened to sixty launches that
each kept growing.

Who found it was not recorded.

**Cause.** A launch was at fault only if it alone held much at the very place where it was refused.

**Fix.** While memory is in demand, each leader tells its node what it holds for the largest launches, and the node adds that up (`place/src/leader/blame.rs`). The same is done for what a
batch cannot free until it gets more room. If that is much, and none of the batch's waiting launches has got room for 30 s, they are stopped with `BudgetExceeded`.
So is a launch that holds much, and whose arrivals have been refused for that long. The rows that a launch deletes now count in its favour.

**Test.** `a_launch_that_is_spread_over_the_places_of_a_node_is_stopped`, the two tests after it, and `a_launch_whose_own_agents_keep_its_traveller_out_for_ever_is_stopped`, in `crates/place/tests/transcripts/room.rs`.

**Cost.** On a node that has used an eighth of its room, a leader walks its agents whenever its place has changed by an eighth. A modest launch in a stuck batch is stopped with the others. Launches still wait,
until their owner acts, if what fills the room is results, or is divided among many batches.
