# 1030. Every difference is an edit

## The problem

`retry --code` keeps an agent's values, so it must refuse a correction that gives them another meaning. [The rule](825-counting-edits.md) was sound in words, but the check searched for reasons to refuse, and accepted if it found none.
Three rounds of testers each found what it did not search: a block that waits as it ends ([UR1](../bugs/UR1-a-committed-block-counted-as-not-run.md)), defaults and closures ([PY5](../bugs/PY5-a-constant-with-hidden-readers.md)),
imports and data ([PY6](../bugs/PY6-swapped-imports-and-changed-data.md)), and shared functions ([PY3](../bugs/PY3-an-edit-of-a-shared-function.md)).

## The options

| option | outcome |
|---|---|
| Add the four missing searches | Not built. The next gap would be another wrong answer. |
| Take only edits that cannot have run | Not built. The tutorial mends a loop in its third round, and must need no flag. |
| **Compare everything, and prove either that a difference is out of reach or that it has one use** | Chosen. A gap in the proof is now a refusal, which `--keep-values` lifts. |

## How it works

- **Values are compared in pairs, from each global down** (`differences.rs`). Two differ unless they are found equal. That takes in defaults, cells, bases, installed packages and functions from another module.
- **The library's state is compared too** (`library_state.rs`), since `getcontext().prec = DIGITS` changes every later sum and no function reads `DIGITS`. Entries that only one side has are ignored, because each import adds some.
- **Uses are edges of a graph** (`uses.rs`), and its ways are counted up to two (`influence.rs`). A number or a string counts once for each load, because the agent keeps it as it was.
  A function or a container leads to the new one, so it counts once only if the next ops are seen to call it or read it. Anything else counts as two.
- **What code can find without a name counts as two** (`effects.rs`): special methods, data files, and any member once `getattr` is in use.
- **Lines only say which ops are a statement's** (`progress.rs`). The flow of control between those decides what has run.

## What went wrong

- The first comparison of the library's state refused every correction in a file of another name, for `sys.argv`.
- A gap was first taken to be passed only if control had left the statements before it. The property test broke that at its seed 1591: after `try: pass`, the only earlier ops are those that end the `try`. Now anything that has run after the gap counts too.
- With `openpyxl`, `jinja2` or `yaml` in use, even an edit of `main` itself counted twice: a package reads `sys.modules`, which leads to `main`. Paths now stop at the library's modules.
- A reading of the finished code found that an added `import *` can hide a builtin, that `dict(a=f)` keeps its argument, and that a docstring can be read.

## The property test

`mixtures.rs` makes programs that come to a number in 36 ways, edits numbers and statements at random, and retries at each wait. What is taken must equal a fresh run of one version. The one exception is a list in which a loop only collects one expression.
Of the 416 retries in its 120 seeds, 101 gave the new version's result, 20 the old one's, 3 a mixed list, and 292 were refused. Three more runs of 600 seeds each found only the fault above.

## What it costs

A fix that has run needs `--keep-values` if it is in a helper with two callers, in `__init__` or in a recursive function. So does one in a method, if the program or one of its packages uses `getattr`.

One statement in a loop can still store a value in one round and read it in the next. That is the case for which the rule exists, and the manual says that earlier rounds keep their values.

Between programs of different releases the library's own state cannot be compared. A changed constant that a top level reads then counts as many uses, and so does a changed statement there that is run for its effect.
