import inspect
import pickle
import unicodedata

whole = pickle.dumps({"sku": ["bolts", 2.5, 1000], "at": (1, None)}, 2)
for data in [whole[:end] for end in range(0, len(whole), 3)] + [pickle.dumps("bolts")[:-3], b"{}", b"\xff", b".", b"e", b"(e", b"K\x01a."]:
    try:
        pickle.loads(data)
    except (pickle.UnpicklingError, EOFError) as error:
        print(type(error).__name__, error)


class Line:
    sku = property(lambda self: 1 / 0)


line = Line()
line.count = 2
print(inspect.getattr_static(line, "count"), type(inspect.getattr_static(line, "sku")), inspect.getattr_static(Line, "other", None))
for name in "HANGUL SYLLABLE GA", "hangul syllable ga", "euro sign":
    try:
        print(unicodedata.lookup(name))
    except KeyError:
        print("unknown")
