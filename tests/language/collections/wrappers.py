import copy
from collections import ChainMap, UserDict, UserList

settings = ChainMap({"depth": 2}, {"depth": 1, "width": 5})
inner = settings.new_child(width=7)
inner["height"] = 0
print(inner, dict(inner), len(inner), inner.parents["width"], {"x": 1} | settings)


class Doubling(UserDict):
    def __setitem__(self, key, value):
        super().__setitem__(key, value * 2)

    def __missing__(self, key):
        return key


doubled = Doubling(a=1)
print(doubled, doubled.copy(), copy.copy(doubled), copy.deepcopy(doubled), doubled["b"], doubled | {"c": 1})

row = UserList([3, 1, 2])
row.sort(reverse=True)
row += (0,)
print(row, type(row[1:]).__name__, [9] + row, row * 2, row > [3], row.pop(), list(row))
