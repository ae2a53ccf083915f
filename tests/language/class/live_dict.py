from collections.abc import Mapping


class Base:
    size = 1

    def method(self):
        pass


class Slotted:
    "A docstring."
    __slots__ = ("b", "a")

    def __eq__(self, other):
        return True


class Derived(Base):
    pass


view, keys = Base.__dict__, vars(Base).keys()
Base.later = 2
print(list(view), keys, view["later"], view.get("absent"), "size" in view, len(view))
print(list(vars(Slotted)), list(vars(Derived)), type(view), isinstance(view, dict), isinstance(view, Mapping))
print({name: value for name, value in view.items() if isinstance(value, int)}, sorted(keys - {"size"}))
print(list(dict(view)) == list({**view}), repr(Derived.__dict__).startswith("mappingproxy({"))
try:
    view["size"] = 3
except TypeError:
    print("read-only")
try:
    for name in view:
        setattr(Base, name + "_again", 0)
except RuntimeError:
    print("changed size")
