"""A slot is a descriptor in its class, and what it holds is not in the instance's `__dict__`."""

import copy
import pickle
import types


class Box:
    __slots__ = ("sku", "__count", "a_slot_with_a_long_name")

    def fill(self):
        self.__count, self.a_slot_with_a_long_name = 2, 3
        return self


class Labelled(Box):
    code = Box.sku


class Hiding(Box):
    sku = "unknown"


print(Box.sku, isinstance(Box.sku, types.MemberDescriptorType), [name for name in vars(Box) if "__" != name[:2]])
box = Labelled().fill()
box.code, box.label = "bolts", "fragile"
print(box.sku, vars(box), box.__getstate__(), [name for name in dir(box) if "__" != name[:2]])
box.__dict__ = {"sku": "ignored", "label": "heavy"}
print(box.sku, box.label, copy.deepcopy(box).__getstate__(), pickle.loads(pickle.dumps(box)).code)
Box.sku.__delete__(box)
print(hasattr(box, "sku"))

hiding = Hiding()
Box.sku.__set__(hiding, "nuts")
print(hiding.sku, Box.sku.__get__(hiding))
hiding.sku = "washers"
print(hiding.sku, Box.sku.__get__(hiding), vars(hiding))
for attempt in lambda: Box.sku.__get__(1), lambda: Box().sku, lambda: setattr(Box(), "other", 1), lambda: delattr(Box(), "sku"):
    try:
        attempt()
    except Exception as error:
        print(type(error).__name__)
