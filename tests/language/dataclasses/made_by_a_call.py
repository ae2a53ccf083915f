from dataclasses import InitVar, dataclass, field, fields, make_dataclass
from typing import ClassVar

Crate = make_dataclass("Crate", ["sku", ("seed", InitVar[int]), ("count", int, field(default=1)), ("kinds", ClassVar[int], 9)],
                       namespace={"double": lambda self: self.count * 2}, order=True)
print(Crate("a", 0), Crate("a", 0, 4).double(), Crate.kinds, [each.name for each in fields(Crate)])


class Named:
    def __set_name__(self, owner, name):
        print("named", name)


@dataclass
class Label:
    text: object = field(default=Named())
