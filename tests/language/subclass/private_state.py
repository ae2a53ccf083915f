"""The attributes of a subclass never meet the state of a class that CPython writes in C."""

import bisect
import copy
import io
import random
import traceback

for base, arguments, use in (io.StringIO, ["text"], "read"), (io.BytesIO, [b"data"], "read"), (random.Random, [1], "random"):
    mine = type("Mine", (base,), {})(*arguments)
    mine._text = mine._buffer = mine._pos = mine._state = "mine"
    print(getattr(copy.copy(mine), use)(), getattr(mine, use)(), list(vars(mine)))


def caller():
    return traceback.extract_stack()[-1].name


print(bisect.bisect([1, 2, 3], 5, hi=-1), bisect.bisect_left([1, 2, 3], 3, hi=-1), caller())
