# Keys that define `__hash__`

A dict is searched by native code, which cannot call the program, because an agent may hop from inside `__hash__` or `__eq__`.

## Calling the program

Only the chosen option was built. The others were rejected by reasoning.

| option | |
|---|---|
| Check each key for `__hash__` before every operation | Every dict operation would pay, and a tuple would be walked twice. |
| Let the heap ask one question for each hash and comparison | An instruction restarts after each answer, so `set(items)` would take quadratic time. |
| **The heap fails with `CustomKey` before it changes anything, and the caller hands over to the prelude** | Ordinary keys take the same path as before. A caller that does not handle the failure gives `Unsupported`, so a forgotten one is never silent. |

The first attempt forgot the fast tier, which treated `CustomKey` as final. The new tests stopped with exactly that `Unsupported`.

## Stored hashes

A table already kept a snapshot beside each key that contains a dataclass (journal 73). For a custom key the snapshot is the integer that `hash` gave, so the
format of an image did not change, and a table without such keys is no larger. Operations on two tables use the stored hashes, as CPython does.

The tuple snapshots of dataclasses stay. They are not a special case of the new mechanism: a field may be an object that is hashed by its identity, and
no number for that survives a hop yet. They also keep a frozen dataclass on the native path.

## Custom keys that equal built-in ones

`Fraction(1)` must find the key `1`, and the reverse. So `hash` gives CPython's numbers for numbers, tuples and frozensets, and XXH3 for strings. But tables
index built-in keys by a faster hash that is not the same on every host.

A built-in key is therefore hashed a second time if the table has custom keys, and looked up among them. A custom key is compared with the built-in keys by a scan,
which is linear and paid for in fuel. Indexing every table by `hash` would remove the scan. It would also change the hottest code in the machine, and needs ids
first, so it was not tried.

## `id` is still missing

An id that survives a hop needs a counter in the image and a place in each object that has been asked for one. Until then, `hash` of an instance that goes by
identity is `Unsupported`. One constant for each class would have been a legal hash, but would make tables of `(node, weight)` keys quadratic.

## Results

Each test method in twelve of CPython's test files (`test_descr`, `test_class`, `test_super`, `test_dict`, `test_set` and others) was run as a program of its
own, if it passed that way under CPython. Of 264, 193 passed, 65 stopped with `Unsupported`, most often for `complex`, and 6 failed. Two of the six depend on a
message's wording or on the identity of a string. Two were then fixed, and two made `Unsupported`, so this was not a held-out set.

## Cost to ordinary programs

These are instruction counts of the 15 programs in `benches/interpreter`, in release builds from before journal 82 and after this one. So they include the cost
of module state.

At first `classes` ran 1.7% more and `comprehensions` 2.7% more, because the compiler had stopped inlining `find`. With that forced, 13 programs are between
2.5% fewer and 0.7% more. `library` runs 2.5% to 4.7% more, depending on the run, and the largest single part of that is reading attributes on the general path.
`exceptions` runs 1.6% fewer in one build and 8.4% more in the next, and the profile puts that difference in the C library's allocator.
