# How a builtin calls the program

## The problem

`go` must work inside a sort key, a `__repr__` or an `__eq__`. At that moment a builtin is half done, and the half has to fit in
an image. Nearly every builtin is affected: any that compares, iterates, prints or tests truth may meet the program's own method.

## The options

Only the last was built. The others were rejected by reasoning, and have no numbers.

- *Re-enter the interpreter*, as CPython does. The simplest. But the builtin's progress is then on the host's stack, which cannot be
  saved, and deep recursion through builtins overflows that stack.
- *A hand-written state machine for each builtin.* It would stay native even among the program's methods. But each needs its own kind
  of frame, with an encoding, a check against hostile images and a rule for the collector, and there are dozens.
- *Write everything in the agent language.* One implementation, saved for free. But `sorted(numbers)` would pay for an ability that it
  never uses.
- *Restartable instructions*, in `interpreter/callback.rs`. An instruction keeps its operands until it succeeds. Native code that needs
  the program **asks**: the instruction is abandoned, the call runs in an ordinary frame, and the instruction runs again with the
  answer on the stack. Each question repeats the work before it, so where there could be one per item, the builtin instead
  **delegates** the whole job to a *twin* in the agent language.

With the last, all that an image needs is a role and a count of answers for each frame, and native code stays straight-line, with `?`.

## What it costs

Milliseconds for a list of 20,000 shuffled items, best of seven, in a release build of 62ea918 beside CPython 3.11. The machine was
busy (a load of about 30), so trust only large ratios. `in` looks for an item that is absent.

| items | path | `sorted` | `repr` | `in` |
|---|---|---|---|---|
| integers | native | 0.57 | 0.79 | 0.02 |
| the same after one instance with special methods | twin | 39 | 3.1 | 0.55 |
| all instances | twin | 117 | 7.8 | 5.3 |
| integers | CPython | 1.2 | 1.4 | 0.15 |
| the same after one instance | CPython | 3.2 | 1.4 | 0.15 |
| all instances | CPython | 16 | 2.4 | 1.1 |

The second row is nearly the first row's work done by the twin, so it estimates what writing everything in the agent language would have
cost: 4 to 70 times as much. The third is the price of this design: 3 to 7 times CPython's time where every item has its own methods.
Before the interpreter had its fast tier, that row was 327, 15 and 12. A sort with a `key` that gives plain values does not pay it:
only the calls of the key are in the agent language.

## What goes wrong

- A native and its twin are two implementations, which can drift apart. The corpus holds both to CPython.
- Nothing enforces "change nothing before the last question". A native that breaks the rule does its effect twice.
- The second run must take the same path as the first, and the program can defeat that. A `__bool__` that deletes itself from its
  class was not found again, so its answer was dropped. Auditing some seventy places that ask would have left the next one
  unguarded. Instead each answer now lies on the stack beside its question (the method's name and its receiver), and an
  instruction that asks something else, or ends with an answer unused, is `Unsupported`. The guard at once caught `in` on a list
  that its items empty, which had been right by luck.
- A twin's frames are real frames, so Python's rules about the exception being handled would see them. They are hidden from tracebacks
  and from `__context__`. Even so, `yield from` at first gave thrown exceptions the wrong context, which random programs found.
- Helpers that turn `StopIteration` into "no more items" lose its value, so `next` and `yield from` have their own.
