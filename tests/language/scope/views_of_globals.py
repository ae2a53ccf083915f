from collections.abc import KeysView

names, items = globals().keys(), globals().items()
later = 3
print("later" in names, ("later", 3) in items, names & {"later", "never"}, isinstance(names, KeysView))
del later
print("later" in names, len(names) == len(globals()), sorted(name for name in names if name[0] != "_"))
print(type(globals().keys()), type(globals().values()), type(globals().items()) is type({}.items()))
