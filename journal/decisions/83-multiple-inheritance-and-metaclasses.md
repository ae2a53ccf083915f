# Multiple inheritance, metaclasses and `__getattribute__`

Libraries use all three everywhere: `enum` and `abc` are metaclasses, and `decimal`'s exceptions have several bases. All were `Unsupported`.
The constraints were that an ordinary class must not get slower or larger, and that an agent can hop from inside any of these methods.

## Where the method resolution order is kept

Only the chosen option was built. The others were rejected by reasoning.

| option | |
|---|---|
| Store the order in every class | Every image that holds a local class would grow, and every pinned image would change. |
| Store only the bases, and compute the order after a restore | C3 on hostile bytes would be work that nobody paid for. |
| **Store it only in a class with a metaclass or with several bases above it** | An ordinary class keeps its encoding. One iterator, `Ancestors`, hides the difference. |

The cache of what classes inherit needed no change, because it is keyed by class and name. `__getattribute__` is one more state in its entries,
so the fast tier pays one comparison for it. Creating a class is written in the agent language, so a hop inside a metaclass needed no special code.

## Built-in classes in the middle of an order

In `class A(dict, Mixin)`, `dict.__init__` hides `Mixin.__init__`. Our built-in classes have no `__dict__` to say so, and the list of CPython's
members has only the names that a class adds to its base. `cpython::defines` supplies the names that each one overrides.

An exception has one built-in class whose natives serve it. With several, that is the one with fields, or `KeyError` for its text.
Handlers search the whole order. `class E(ValueError, OSError)` would need parts of both, so it is `Unsupported`.

## What went wrong

- The first `super()` walked the order at every call. The benchmark `classes` ran 2.4% more instructions. It uses the cache again when the class has one base.
- `exceptions` seemed to run 8.4% more instructions, and 8.3% fewer in the next comparison. The profile put the first difference in the C library's
  `malloc`, which the benchmark's runner used and the real binary does not. Builds without link-time optimisation are noisy too: `sorting` moved by 12% and then by 5%, the second time because functions were inlined differently.
- A class body looked in its namespace only for names that it assigned. `__prepare__` can supply any name, so it now always looks there first.
- CPython's `enum` printed `<N.B: 2>` for an `IntEnum`, where it should print `2`. It tests `int.__str__ is object.__str__`, which was false here. No test
  that we had written would have found that.

## CPython's own modules

CPython 3.11.7's `enum.py` gave CPython's output for a program that uses `Enum`, `IntEnum`, `StrEnum`, `Flag`, `IntFlag` and the functional form. Only its
imports of `sys`, `builtins`, `types` and `warnings` were replaced by stubs. It needed `object.__reduce_ex__` to exist, and lookups in `int.__dict__`.

`abc.py` with `_py_abc.py` enforces abstract methods, with a plain set in place of `WeakSet`. `register`, and any `isinstance` that inheritance does not
answer, stop at `__subclasses__`. With that one call removed they gave CPython's output too. `__subclasses__` is left out because a list of subclasses would make
every local class reachable from its base, and so part of every image. A module `_abc` of our own, which `abc.py` prefers, could do without it.

## Annotations

A metaclass often reads its class's `__annotations__`, so a class body now evaluates them. The first test with everyday hints failed on
`Callable[[int], None] | None`, which no program had had to evaluate before. Our `typing` is only a stand-in, and may have more such gaps.

The annotations of functions are still ignored. They need a field in every function, and would make each annotated closure slower to create and larger to ship.
After `from __future__ import annotations` the values stay `Unsupported`, because CPython stores a normalised form of the source, and we have only the source.
