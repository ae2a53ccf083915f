# CA11. Two children have one id.

**Open.** Children 17,502 and 25,573 of a `main` failed at different places. `results` called both `eb006c09`, and `history --agent` gave the first one's visits as complete. The other's cannot be asked for.
The pair is the same in every launch, and the default budget of 100,000 children has one more.

**Found by** an independent tester (a model).

**Cause.** `AgentId::tag` (`primitives/src/ids.rs`) keeps 32 bits of a hash, and `Home::visits` takes the first agent that has the tag.

**Test.** `agent_ids:children-with-one-id` in `tests/cases/`. Its control is `other-children`.
