import copy
import pickle
from collections import OrderedDict


def put_back(table, key):
    del table[key]
    table[key] = 0


for view in iter, reversed, OrderedDict.values, OrderedDict.items:
    for change in (lambda it: it.move_to_end("a"), lambda it: it.move_to_end("c"), lambda it: it.move_to_end("a", last=False),
                   lambda it: it.move_to_end("b", last=False), lambda it: it.update(b=it.pop("b")), lambda it: put_back(it, "b"),
                   lambda it: it.update(b=5), lambda it: it.update(d=5), lambda it: it.pop("z", None)):
        for turn in range(3):
            table, seen = OrderedDict(a=1, b=2, c=3), []
            try:
                for each in view(table):
                    if len(seen) == turn:
                        change(table)
                    seen.append(each)
            except RuntimeError:
                seen.append("RuntimeError")
            print(seen, end=" ")
        print()
table["d"] = 4
del table["d"]
print([table.move_to_end("c") or key for key in table])
table.move_to_end("a")
print(vars(table), pickle.loads(pickle.dumps(table)), copy.deepcopy(table), {**table})
