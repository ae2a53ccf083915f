# Y9h. Programs with hundreds of open generators stopped, or ran out of fuel

**How it showed.** Each of these had finished before the fix of Y9c. Leaving a loop over `heapq.merge` of 600 generators that had a `finally` was `Unsupported`. A long loop ran out of fuel
beneath 240 frames that each held such a generator, and so did one in which 200 of a top level's took turns in a dict.

Who found it was not recorded.

**The causes.** When watching had wasted too much fuel, the machine stopped altogether, and so missed even the drop of the whole heap. Every instruction paid to compare each slot of the stack that held a generator.
The limit on waste did not apply to the build's generators.

**The fix.**

- When watching becomes dear, all but about two dozen generators become [crowded](Y9g-crowded-generators.md), and the containers that hold many of them are watched in their place. Only if that wastes as much again does the machine stop.
  A crowded generator is now also seen to leave an attribute, or a container inside an exception.
- Clearing a watched container closes its crowded generators too, in CPython's order. At first that was `Unsupported`.
- Slots below the running frame are not compared, since they cannot change.
- The build's generators then rest until the next step. One that was dropped meanwhile is noticed before the step ends, and is `Unsupported`.

That made room to remove the limit of [Y9e](Y9e-holders-of-generators.md), so a caught exception keeps its catcher's generators however many there are.

**The tests.** `generators_that_are_too_many_to_watch_are_closed_together_or_else_fail_their_agent`, and the cases `one-of-thousands-replaced` and `held-by-many-handlers-frames`.

**What it cost.** The fast tier now rests in a program whose generators have become dear, where it used to come back. A program that keeps 6,000 caught exceptions, each with an open generator, and drops them one by one
now stops, with `Unsupported` or for lack of fuel. It used to finish, with the generators closed too early.

**What is left.** A crowded generator that is dropped by itself in any other way, as by a dict's `update`, is `Unsupported`. ([Slices](Y23f-callbacks-among-thousands.md) have since been added.) So is any that is dropped after the machine has stopped watching (`thousands-of-handlers-frames-dropped`).
That remains Y9f, among the known issues. A complete fix needs a check whose cost does not grow with the number watched, which means counting references.

**What else was tried.** With 6,000 caught exceptions the machine stops watching while the list is still being filled, because the list floods each short search. A second short search that takes only the end of a large list was built.
It let 6,000 be dropped one by one, in 14 s, but 8,000 then ran out of fuel, since each drop of an old object needs a search of the whole heap. That gain was too narrow to keep.
