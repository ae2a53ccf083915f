# `decimal`

Money is `Decimal`. It must give CPython's digits, flags and exceptions at any precision, stay within fuel and memory, and be able to hop.

## The candidates

The crates were judged from their source, their manifests or their documented limits. Only the last two options were run.

| option | |
|---|---|
| `dec` (IBM's decNumber) | Its precision is a type parameter: `Decimal<N>` holds `3 × N` digits, and `set_precision` refuses more. A program sets `prec` while it runs. |
| `mpdec-sys` (CPython's own library) | It links the host's copy through pkg-config, so places could differ. It has only raw bindings, and one call of `ln` or `**` could be neither metered nor interrupted. |
| `rust_decimal`, `bigdecimal` | The first has 28 digits at most. Neither has NaNs, flags or traps. |
| `_pydecimal` alone | Complete, metered and able to hop, but too slow even under CPython: see below. |
| **`_pydecimal` with a native fast path** | The natives do the plain cases on 128-bit or big coefficients, and give `None` for the rest. |

A `Decimal` stays an instance of `_pydecimal`'s class, so images, messages and the collector needed nothing new. The price is two objects for each value, which count
272 bytes against the memory budget. The current context is a context variable, and so module state. A flag is written only if it changes, so a restored context stays clean.

## Speed

These are instructions for one turn of a loop, counted by Cachegrind. The invoice parses a price, multiplies twice, quantizes, compares, adds twice and prints.

| | CPython's C module | natives inside Python methods | operators answered directly |
|---|--:|--:|--:|
| `total += price` | 780 | 4,400 | 2,900 |
| `a < b` | 450 | 2,800 | 1,400 |
| `price / n` | 1,400 | 7,900 | 6,500 |
| multiply and `quantize` | 2,100 | 10,600 | 9,300 |
| `Decimal("1234.56")` | 1,700 | 2,300 | 2,300 |
| `str` and `format` | 3,400 | 11,600 | 11,600 |
| the invoice | 12,300 | 38,300 | 31,200 |

`_pydecimal` alone, under CPython, takes 199,000 for the invoice. So we are 6 times faster than that, and 2.5 times slower than the C module.

The first guess was that the Python method around each native would cost little. It took over half of a comparison, so the interpreter now tries the native first.
Much of what is left goes on finding the context and reading the digits from a string. A kind of object for decimals would remove that, and has not been tried.

Starting a program that imports `decimal` takes 390 million instructions, and 115 ms more than CPython on a busy machine. That includes building `re`, which `_pydecimal` imports.

## `_pydecimal` is not CPython's `decimal`

CPython really uses its C module, which differs in ways that a program can see. `tests/oracle/decimals.py` compares random programs with it.

- The C module records everything that an operation signals and then raises, with a list of classes as the argument. `_pydecimal` raises at the first signal, with a message.
- `//` and `divmod` check their quotient against the context's limits only in the C module. Only the C module accepts the format `.02f`.
- `_pydecimal` converts between `int` and `str`, and so met the limit of 4,300 digits. That limit is now lifted for its code alone.
- The bundled copy is from Python 3.6, so a patch brings it up to 3.11.

After these changes, about 57,000 random operations differed in 15 results. Those that were read were all powers that underflow, where the C module does not round as its
context says. The random programs now leave powers out. Of the 56,250 cases of IBM's test suite that were run, 6 differ from the C module, all of them powers. No change was made
for that suite. Its two largest files were not run, because the generated programs were too long.
