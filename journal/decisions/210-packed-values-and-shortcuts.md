# Packed values, and shortcuts through the library

## The problem

A row of a money visit cost 15.8 µs, because `Decimal` and `datetime` were Python, and each value had a table of slots. The goal was 1.5 µs, with exactly CPython's answers.

## Choices

| question | chosen | the other way |
|---|---|---|
| What is a decimal or a date? | An instance of the same Python class, with its fields *packed* into the object. Subclasses and huge numbers keep their slots. | New built-in types. Every method, error and pickle would be written again, and saved agents hold the old classes. |
| How does Rust take over? | A *shortcut* at the start of a Python function does its common cases, or declines. | Whole modules in Rust. A native cannot wait while it calls the program, so many would need a Python twin anyway. |

## Results

A row costs 0.57 µs, or 0.73 with `Decimal(text)`. CPython takes 1.16. The other modules missed their goals ([performance.md](../../docs/performance.md#python)).
We expected shortcuts to be enough for them too. But CPython's `itertools` and `operator` do so little for each item that reaching a shortcut costs several times more. They need native iterators and callables.

## What the tests found

`tests/oracle/shortcuts.py` compares random calls with CPython, on both sides of where a shortcut declines. It found that `datetime` cached a hash in an instance that was now packed.
CPython's own suites pass 1,325 tests, and fail the same 41 as before. Our script cannot load `test_decimal`, so decimals rest on our own tests and the random comparisons.
