# CA5. `history` took an old copy in doubt for the agent.

**How it showed.** A hop's verdict could not reach its source. The agent arrived, wrote a row, and returned. A client that had read the row got a complete history that ended at the source.

**Found by** an independent tester (a model).

**Cause.** The source's copy counted as current if both ends of the hop answered. But the destination's having no agent does not show that the hop is still to come.

**Fix.** A copy in doubt counts only if it is later than all that the first sweep found, and so was made during the request. Otherwise the places and the home are asked again, and at last the history is marked as incomplete.

**Test.** `stale_history:verdict-is-cut-off` in `tests/cases/`.

**Cost.** The history of an agent that is always on the move takes two sweeps. One whose hop stays in doubt is never complete.
