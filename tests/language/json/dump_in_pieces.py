import io
import json
from decimal import Decimal


class Pieces(list):
    write = list.append


for value in 1, "é", [], {}, [1, [2.5, {}], {"a": None, 3: [True]}, Decimal(1)], {"b": {1}, "a": ()}:
    for options in {}, {"indent": 1}, {"indent": 0, "separators": ("", ""), "ensure_ascii": False}:
        json.dump(value, pieces := Pieces(), default=str, **options)
        print(pieces)
ring = [1]
ring.append(ring)
for value in ring, [1, {2}], {"a": 1, (): 2}, [float("nan")]:
    try:
        json.dump(value, text := io.StringIO(), allow_nan=False)
    except (TypeError, ValueError) as error:
        print(type(error).__name__, repr(text.getvalue()))
print(list(json.JSONEncoder(sort_keys=True).iterencode({"b": 1, "a": 2})))
