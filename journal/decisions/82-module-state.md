# Module state belongs to the agent

## The problem

The values that a top level left were frozen, and changing one was `Unsupported`. That ruled out `global`, caches, registries and
class attributes, and with them most real programs and much of the standard library. The values must still ship by hash, and an
agent that changes none of them must not pay for the feature.

## The design

A frozen object keeps its address for good. The first change makes a shallow copy, which is an ordinary young object, and a table in
the heap redirects the frozen address to it. No value holds the copy's address. So identity, hashes and the other frozen objects that
refer to it need no attention, and the copy is collected, saved and lazily restored by the code that was already there.

These alternatives were considered and not built:

| option | why not |
|---|---|
| Copy all of a module's values at the first change | One cache entry would make an agent carry a table of 100,000 rows. |
| Keep the copies in the table itself | They would need their own encoding, and could not be restored lazily or saved incrementally. |
| Look in the table at every use of a frozen object | Every call uses a frozen function. Instead the heap keeps the address above the highest changed object, and compares with that where it used to test the region. |
| Keep changed globals in a sparse map | The fast tier would hash at every global. Instead the first assignment copies the whole array, and a save compares it with the program's. That takes time in proportion to the program's globals, and is not charged, because it is repeated after each restore. |

The cache of class attributes is handed from one agent to the next on a thread. An agent that changes a frozen class now stops
sharing it. The same cache held the values of `module.name`; it now holds their slots.

## What it costs

These are instructions counted by Cachegrind, in release builds of the commits before and after. The programs of `benches/interpreter`
were run inside `main`, so that their functions and classes were frozen.

| case | change |
|---|--:|
| twelve programs that change no module state | -2.1% to +0.5% |
| 20,000 hops of `benches/hop` with 125 records, touching none | +0.1% |
| the same, touching a few | +0.4%, and 8,312 bytes both before and after |
| `classes.py` after one `append` to a top-level list | +2.6% |
| `calls.py` after the same | +16% |

The last two are the price of looking in the table for every frozen object below the changed one. A bit for each frozen object would
probably remove most of it, and has not been tried.

## Decisions where the rules were silent

- What only the module state reaches is copied to a child or a traveller, even if it is marked with `move` or is a generator under
  way. Otherwise an unrelated `spawn` would turn a global into a tombstone.
- A message holds copies even of top-level data that the sender has not changed, because the receiver may have changed its own.
- A top-level generator whose frame leaves with the hop of an inner agent leaves a tombstone with the caller. Marking it finished
  would have ended the caller's loops silently.
- A program may not assign attributes of the library's modules, classes or functions. Some of them are immutable in CPython, and others
  are bypassed by native code here, so the change would have differed silently.

## Top levels that change other modules

A plugin that registers itself changes a module that was built before it. Its module therefore holds the new contents of what it
changed, and linking puts them in place. Each top level is built against all the modules before it, and not only those that it
imports; otherwise the second plugin would overwrite the first one's entry.

A build runs a module's top level before its importer's, and Python runs it at the `import`. With frozen modules only the order of
the output could show that. Now state can. The first guess was that imports at the start of a file are always safe, and it was wrong:
`from registry import count` followed by `import plugin` reads a global before the plugin assigns it. `compiler/src/order.rs` refuses
the programs in which the two orders could differ. It also refuses some in which they would not. Running the top levels in one machine,
in Python's order, would make it unnecessary, and circular imports need that too.

## What is left

- A copy is never dropped. After `ITEMS.append(x)` and `ITEMS = []`, the agent still carries the old list. Finding out that nothing
  reaches it would take a trace of the frozen objects.
- A changed container travels whole.
- A module of the library may not change another one's state at its top level, because a process builds each of them once for all programs.
