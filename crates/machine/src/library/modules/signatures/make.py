"""Prints `table.py`, from CPython 3.11."""

import builtins
import inspect
import textwrap

TYPES = "bool bytearray bytes complex dict float frozenset int list object range set slice str tuple".split()


def parameters(function: object) -> "str | None":
    try:
        return str(inspect.signature(function))[1:-1]
    except ValueError:
        return None


named = {name: it for name, it in vars(builtins).items() if inspect.isbuiltin(it) or isinstance(it, type)}
named = {name: it for name, it in named.items() if not name.startswith("_") and not (isinstance(it, type) and issubclass(it, BaseException))}
for owner in TYPES:
    for name in vars(named[owner]):
        if callable(method := getattr(named[owner], name)) and name not in ("__class__", "__new__"):
            named[f"{owner}.{name}"] = method
groups = {}
for name, function in sorted(named.items()):
    groups.setdefault(parameters(function), []).append(name)

print('"""`_signatures`: what `inspect.signature` gives for CPython\'s builtins, or `None` where it raises. `make.py` printed this."""\n')
print("_GROUPS = (")
for text, names in groups.items():
    lines = textwrap.wrap(" ".join(names), 120)
    print(f"    ({'None' if text is None else f'lambda {text}: 0'},", "\n     ".join(repr(line + " " * (len(lines) > 1)) for line in lines) + "),")
print(")\nMODELS = {name: model for model, names in _GROUPS for name in names.split()}")
