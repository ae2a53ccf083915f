import registry
from registry import DEFAULT, ERROR, LOG, TABLE, Base, Child

alias, keys, position = LOG, TABLE.keys(), iter(LOG)
LOG.append("more")
LOG += ["again"]
LOG.sort()
print(alias, alias is registry.LOG, list(position))
for number in range(15):
    del TABLE[number]
    TABLE[number + 100] = number
print(list(keys)[:7], 3 in TABLE, TABLE[114])
registry.SEEN |= {1, 2}
registry.SEEN.add(3)
print(registry.SEEN)

print(next(registry.NUMBERS), next(registry.NUMBERS), list(registry.NUMBERS), list(registry.NUMBERS))
for letter in registry.LETTERS:
    if letter == "c":
        break
print(list(registry.LETTERS), next(registry.SERIALS), next(registry.SERIALS))
print(registry.remember(1), registry.remember(2), [registry.counter() for _ in range(3)])
print(registry.fibonacci(40), registry.fibonacci.cache_info())
registry.fibonacci.cache_clear()
print(registry.fibonacci.cache_info())

# What was found in a class before a change must not be remembered after it.
for turn in range(3):
    print(DEFAULT.describe(), Child().made, hasattr(DEFAULT, "extra"))
    Base.describe = lambda self, turn=turn: f"turn {turn}"
    if turn == 1:
        Child.extra = True
by_identity = {DEFAULT: "found", registry.remember: "too"}
DEFAULT.name = "default"
registry.remember.calls = 2
Child.__name__ = "Renamed"
print(vars(DEFAULT), by_identity[DEFAULT], by_identity[registry.remember], type(DEFAULT).__name__)
Base.__setattr__ = lambda self, name, value: print("refused", name)
DEFAULT.name = "other"

for turn in range(3):
    registry.level += 10
    print(registry.level, registry.read_level())
del registry.level
for read in (registry.read_level, lambda: registry.level, lambda: delattr(registry, "level")):
    try:
        read()
    except (NameError, AttributeError) as problem:
        print(type(problem).__name__)

print(ERROR.__context__, ERROR.__traceback__)
try:
    try:
        {}["key"]
    except KeyError:
        raise ERROR
except ValueError as caught:
    print(caught is ERROR, repr(ERROR.__context__), ERROR.__traceback__ is not None)
