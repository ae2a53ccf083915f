# 881. One upload of a program

## The problem

A test that imported `holidays` took over a minute, against 3 s for `waypoint run`. The client sends source, and a node's build stops at the first file that it lacks. So each module cost an upload and a build, in every test.

## Options

| option | verdict |
|---|---|
| Build with the binary in the client | A client need not have a binary. |
| Follow imports through installed packages | Optional imports would bring in whole unrelated packages. |
| Send a package when its directory is asked for | A build also looks into packages that a module only mentions. |
| **Send a package's modules when its `__init__.py` is asked for, and remember the node's questions in the process** | Chosen. The files are read afresh each time, and guesses are dropped if a request would be too large. |

A package of 31 chained modules now takes three requests the first time, none from the same client, and one from another. The time for `holidays` was not measured.
