# 881. One upload of a program

## The problem

A test that imported `holidays` took over a minute, against 3 s for `waypoint run`. The client sends source, and a node's build stops at the first file that it lacks. So each module cost an upload and a build, in every test.

## Options

Times are CPU seconds of a debug binary on a busy machine, for a new fixture and one run. They are single runs.

| option | holidays, first test | later tests | verdict |
|---|---|---|---|
| `waypoint run`, to compare | 2.9 to 4.1 | | |
| Follow imports through installed packages | | | Not built. Optional imports would bring in whole unrelated packages. |
| Send a package's modules when its `__init__.py` is asked for, and remember the node's questions | 38.0, in 8 requests | 11.8, in 1 | Kept for machines with no binary. We expected it to be enough. But each neighbouring package and its data cost another round, and a node builds twice in each, first in a child process. |
| **Build with the binary once packages pass 64 KiB of a request** | 3.6 | 0.8 | Chosen. |

With the binary, first tests took 3.1 s for openpyxl, 1.8 for jinja2 and 7.5 for babel, against 2.4, 1.4 and 5.1 for `run`. Two small requests still come first, by which the node names the package.
The build lists the files and directories that it looked at, so the process keeps its result until one of them changes. A file that changed in the last 2 s may change again unseen, so such a build is not kept.

## Loads and dumps

They were already at 3.7 and 3.0 times the command's time, against a goal of 2, and we did not improve that. What is left is one call of CPython's `json` for each row.
Encoding many rows in one call would misread a generator that reuses its dict. A flat row with a `Decimal` no longer takes the general path, whose gain we did not measure.
