# 880. What ordinary packages need

## The problem

Of 34 ordinary packages, 13 stopped. The goal was that nine in ten give CPython's result through hops. The last unseen set reached it, at 92%, but it is small and its packages are simple. The two before it gave 83% and 72%, each before its own fixes. **Expect four in five to nine in ten.**

`tests/packages/` has a short program for each package. All are installed in one environment, so each also meets its optional neighbours, such as numpy, lxml and rich.
We fixed what one set showed, and then wrote a new set, further down the list of popular packages.

| set | programs | passed at first sight |
|---|---|---|
| the most used, after a first round of fixes for a like set | 101 | 74 |
| second | 47 | 39 |
| third | 50 | 36 |
| fourth, with all the fixes, and still held out | 36 | 33 |

The whole of `cases.txt` was not run again after the last fixes. Of 20 well-known ones that were, 18 passed. tqdm met a second obstacle, `atexit.register` in a function.
dateutil had passed, but a later install replaced it with 2.9.0, whose `gettz` looks in the host's files. That stopped before this work too. So the survey should pin versions.

A first run stops at the first obstacle, and most packages had only one. The tail is long: few causes in the third set stopped more than one package.

## Choices

| need | options | chosen |
|---|---|---|
| `ast` | A native over the compiler's parser would not link on a node of 0.3. A parser of literals alone would not serve simpleeval. | A parser of expressions in Python. Statements are refused, so mako stops. |
| BLAKE2, SHAKE, signatures of builtins | New natives would not link on a node of 0.3 either. | Python, and a table that CPython printed. They are slow, and packages hash little with them. |
| files over 256 KiB | A larger limit needs a stack of gigabytes. | An installed file may have 4 MiB if it has no more tokens than a small one could. phonenumbers then shipped 49 MB of maps, so a large file ships only if an import names it. |
| data over 16 MiB | Guess which files are needed, or compress. | Compress. babel's 30 MB become 12. |
| a package that names another in a fallback | We shipped its data, and so the package. pytz brought in all of setuptools, and its build took 16 s in a debug binary. | It ships only if an import reaches it, and never `pkg_resources` from a function. babel's program fell from 30 MB to 16, and its build from 29 s to 7. |
| surrogates | Strings cannot hold them. | A range of them in an installed literal is taken for part of a pattern, and keeps its escapes, which `re` reads alike. This is a guess about the literal's use. |
| the clock or chance at a top level (rich, loguru, ratelimit, boltons) | Give packages a fixed time and seed. | Refused still. boltons would give every agent the same "unique" ids, silently. |
| files of the host (tzlocal) | Say that none exists. | Refused still, since a missing `.env` would be a silent difference. Only a name with a newline counts as absent. |

[882](882-trials.md) covers compiled text, and [883](883-packages-that-need-c.md) C extensions.
