# 883. Packages that need C

## The problem

Installing lxml stopped openpyxl, which can do without it. Only an extension that its own package imported in a `try` counted as absent.

## Options

| option | verdict |
|---|---|
| Search the source for a guarded import, as before | It misses imports through several modules, and by computed names. |
| Raise `ModuleNotFoundError`, and have the report say `Unsupported` if nothing catches it | Needed, and enough for lxml. Not for numpy, which reaches for the host to explain the failure. |
| **Also import each installed package that has an extension alone, in a machine that is thrown away** | Chosen. If that asks for an extension and fails, the whole package is one extension, so none of it runs or ships. |

With numpy installed, openpyxl and deepdiff then ran. The cost is a second import of packages with an optional extension, such as PyYAML.
A package may behave differently without its neighbour: deepdiff puts spaces in its JSON without orjson, as it does in CPython when that is not installed.
