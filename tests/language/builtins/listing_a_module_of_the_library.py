import builtins
import itertools
import math

FROM_SITE = "copyright", "credits", "exit", "help", "license", "quit"
print([name for name in dir(builtins) if name not in FROM_SITE])
listed = dict(vars(builtins))
print(sorted(name for name, it in listed.items() if isinstance(it, type) and name[0] != "_"))
print(sorted(name for name, it in listed.items() if not callable(it) and name[0] != "_"))
print(len(vars(builtins)) == len(list(vars(builtins))) == len(listed), list in vars(builtins).values())
print([name in vars(builtins) for name in ("KeyError", "None", "_import", "__import__", "absent")])
for module in math, itertools:
    print([name for name in dir(module) if name != "__file__"])
    print(sorted(name for name, it in vars(module).items() if name[0] != "_" and callable(it)))
import inspect
print([name for name, _ in inspect.getmembers(itertools, callable)])
print([name for name, it in inspect.getmembers(builtins, inspect.isclass) if issubclass(it, LookupError)])
