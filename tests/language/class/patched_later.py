class Base:
    def name(self):
        return "base"


class Child(Base):
    pass


child = Child()
changes = [
    lambda: None,
    lambda: setattr(Base, "name", lambda self: "patched"),
    lambda: setattr(Child, "name", lambda self: "child"),
    lambda: setattr(child, "name", lambda: "own"),
    lambda: delattr(child, "name"),
    lambda: delattr(Child, "name"),
]
for change in changes:
    change()
    print(child.name())
Base.__len__ = lambda self: 3
print(len(child))
