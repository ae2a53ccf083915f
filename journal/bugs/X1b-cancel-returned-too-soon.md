# X1b. `cancel B ID` exited 0, and the agent then woke at a place that had been down, and went on

**How it showed.** An agent slept at a place whose nodes were all down. `cancel B ID` exited 0. When the place returned, the agent woke from that very sleep and made its writes, and the launch was `done`.

A review of the core found it.

**Cause.** The command returned once the home and a witness had stored the cancellation. The agent's place hears of it by a hint or a letter from the home. A new leader ends an overdue sleep before the letter is sent again.

**Fix.** The home's reply now names the places that have yet to accept the letter (`Reply::Unheard`), for as long as the launch runs. The node that serves the request asks again until there are none, and
otherwise answers `unavailable` with their names. So the command waits, and says for which place. The witness is told before the wait, so an interrupted command still cancels the launch, though an agent may first go on a little.

A place that is down and has nothing of the launch does not hold the command up, since the launch then ends. The returning place could not mend this by itself: it would have to hear from every home before it ran any agent.

**Tests.** `a_cancel_is_not_done_while_an_agent_could_wake_at_a_place_that_has_not_heard` and the two after it, in `transcripts/launches.rs`, and the case `ci:cancel-waits-for-the-agents-place`.
The case of [X1](X1-cancel-outlives-home.md) used to check nothing unless `cancel` exited 0. It now also checks a `cancel` that says that it is waiting, or it would have passed without looking.

**Cost.** A cancel of one launch usually returns when the launch has ended, and takes one more commit at the home. The repeats in between take none. It waits while the launch cannot end and any place is down, as when an agent is in doubt
towards that place or waits for its table. In the pytest fixture, `cancel` then raises `Unavailable`, after 46 s in one run, where it used to return in 1 s. If a launch cannot end, and its home keeps cancelling others, the command waits for a moment at which every place has the newest list. A reply has one more kind.
