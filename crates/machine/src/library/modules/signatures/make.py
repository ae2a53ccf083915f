"""Prints `table.py`, from CPython 3.11."""

import builtins
import importlib
import inspect
import textwrap

TYPES = "bool bytearray bytes complex dict float frozenset int list object range set slice str tuple".split()
MODULES = """array binascii bisect cmath collections contextvars csv datetime decimal functools hashlib heapq io itertools math operator re
struct time unicodedata weakref zlib zoneinfo""".split()
IS_IMMUTABLE = 1 << 8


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

# What is written in C in these modules, by the name of its module without any leading underscore. Of their methods, only
# those that have no signature are listed.
of_modules = {}
for module in map(importlib.import_module, MODULES):
    for alias, it in vars(module).items():
        is_class = isinstance(it, type) and it.__flags__ & IS_IMMUTABLE and not issubclass(it, BaseException)
        if (inspect.isbuiltin(it) or is_class) and it.__module__ not in (None, "builtins"):
            of_modules[name := f"{it.__module__}.{it.__qualname__}".lstrip("_")] = it
            if it.__name__.startswith("openssl_"):
                of_modules[f"{module.__name__}.{alias}"] = it
            methods = {key: getattr(it, key, None) for key in vars(it) if key[0] != "_"} if is_class else {}
            of_modules |= {f"{name}.{key}": each for key, each in methods.items() if callable(each) and parameters(each) is None}


def print_table(table: str, functions: dict) -> None:
    groups = {}
    for name, function in sorted(functions.items()):
        # A default that is no literal cannot be written here.
        if "<" not in ((text := parameters(function)) or ""):
            groups.setdefault(text, []).append(name)
    print("_GROUPS = (")
    for text, names in groups.items():
        lines = textwrap.wrap(" ".join(names), 120)
        print(f"    ({'None' if text is None else f'lambda {text}: 0'},", "\n     ".join(repr(line + " " * (len(lines) > 1)) for line in lines) + "),")
    print(f")\n{table} = {{name: model for model, names in _GROUPS for name in names.split()}}")


print('"""`_signatures`: what `inspect.signature` gives for CPython\'s builtins, or `None` where it raises. `make.py` printed this."""\n')
print_table("MODELS", named)
print_table("OF_MODULES", of_modules)
