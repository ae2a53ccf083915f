import collections
import functools
import io


def outcome(function, *args):
    try:
        function(*args)
    except Exception as error:
        return type(error).__name__
    return "allowed"


for state in [(b"ab", 1, None), (bytearray(b"ab"), 5, {"x": 1}, 0), (b"ab", -1, None), ("ab", 0, None), (3, 0, None), ([1], 0, None),
              (b"ab", 0.0, None), (b"ab", True, None), (b"ab", 2**63, None), (b"ab", 1, 0), (b"ab", 0), [b"ab", 0, None], 0]:
    stream = io.BytesIO(b"earlier")
    print(outcome(stream.__setstate__, state), stream.getvalue(), stream.tell(), stream.__dict__)
stream.close()
print(outcome(stream.__setstate__, (b"", 0, None)))

for state in [("a\nb", "\r\n", 1, None), ("a\r", "", 5, {"x": 1}, 0), ("ab", "f", 0, None), ("ab", "", -1, None), (b"ab", "", 0, None),
              ("ab", b"", 0, None), ("ab", "", 0.0, None), ("ab", "", 1, 0), ("ab", 0), ["ab", "", 0, None], 0]:
    stream = io.StringIO("earlier")
    print(outcome(stream.__setstate__, state), repr(stream.getvalue()), stream.tell(), stream.__dict__)
stream.close()
print(outcome(stream.__setstate__, ("", "", 0, None)))

for holder in functools.partial(print), functools.cache(len), collections.OrderedDict(), ValueError():
    print(outcome(delattr, holder, "__dict__"), outcome(setattr, holder, "__dict__", {}))
for holder in io.BytesIO(), io.StringIO():
    print(outcome(delattr, holder, "__dict__"), outcome(setattr, holder, "__dict__", {}))
