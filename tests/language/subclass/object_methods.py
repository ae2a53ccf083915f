# The methods of `object` ignore the built-in value inside an instance.
class Items(list):
    __eq__ = object.__eq__

    def __repr__(self):
        return object.__repr__(self)[1:].split()[0].split(".")[-1]

    def __add__(self, other):
        return NotImplemented


items = Items()
print(items == Items(), items == items, items, object.__str__("a"))
print(object.__eq__([], []), (2).__pow__(3, 5), (2).__rpow__(3, 5))
try:
    items + [1]
except TypeError:
    print("TypeError")
