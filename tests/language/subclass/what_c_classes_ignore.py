import copy
import dataclasses
import datetime
import functools
import io
import types
import typing


class Sorted(dict):
    def __iter__(self):
        return iter(sorted(super().keys()))

    def keys(self):
        return list(self)


print(Sorted(b=1, a=2).copy(), {} | Sorted(b=1, a=2), Sorted(b=1, a=2) | {"c": 3})


class Counted(io.BytesIO):
    def read(self, size=-1):
        return b"?"


source = Counted(b"ab\ncd")
print(source.readline(), source.read1(1), list(source), source.tell())


class Stamp(datetime.datetime):
    combine = fromordinal = utcoffset = None


stamp = Stamp(2026, 1, 5, tzinfo=datetime.UTC)
print(repr(stamp + datetime.timedelta(1)), hash(stamp) == hash(datetime.datetime(2026, 1, 5, tzinfo=datetime.UTC)))
print(datetime.datetime.fromtimestamp(timestamp=0).strftime(format="%Y"), datetime.time(1).strftime(format="%H"))


class Slotted:
    __slots__ = ("b", "_a__")


slotted = Slotted()
slotted.b = slotted._a__ = 1
print(copy.copy(slotted).__getstate__(), hasattr(types.MappingProxyType({}), "__dict__"))


@dataclasses.dataclass
class Line:
    sku: str
    count: int = 1
    note: str = dataclasses.field(default="", kw_only=True)


code = Line.__init__.__code__
print(code.co_varnames[:code.co_argcount], Line.__init__.__defaults__, Line.__init__.__kwdefaults__, typing.get_type_hints(Line.__init__))
print(type("Bound", (functools.partial,), {})(functools.partial(max, 1), 2).args)
naive, aware = datetime.datetime(2026, 1, 5), datetime.datetime(2026, 1, 5, tzinfo=datetime.UTC)
for call in (Line, lambda: Line(1, 2, 3), lambda: (lambda first, second=0: 0)(1, 2, 3), lambda: naive - aware, lambda: naive < aware,
             lambda: naive < naive.date(), lambda: naive.strptime(None, "%Y")):
    try:
        call()
    except TypeError as error:
        print(error)
