"""`collections`: this file and the others of its folder, joined. Here are the subclasses of dict."""

import _mixins
import collections.abc as abc
from _records import namedtuple
from heapq import nlargest as _nlargest

_tally = _native("collections.tally")


class defaultdict(dict):
    default_factory = None

    def __init__(self, factory=None, /, *args, **kwargs):
        if factory is not None and not callable(factory):
            raise TypeError("first argument must be callable or None")
        object.__setattr__(self, "default_factory", factory)
        if args or kwargs:
            dict.__init__(self, *args, **kwargs)

    @classmethod
    def fromkeys(cls, iterable, value=None, /):
        self = cls()
        for key in iterable:
            self[key] = value
        return self

    def __missing__(self, key):
        factory = self.default_factory
        if factory is None:
            raise KeyError(key)
        self[key] = value = factory()
        return value

    def __copy__(self):
        return type(self)(self.default_factory, self)

    def copy(self):
        return defaultdict.__copy__(self)

    def __or__(self, other):
        if not isinstance(other, dict):
            return NotImplemented
        joined = type(self)(self.default_factory, self)
        dict.update(joined, other)
        return joined

    def __ror__(self, other):
        if not isinstance(other, dict):
            return NotImplemented
        joined = type(self)(self.default_factory, other)
        dict.update(joined, self)
        return joined

    def __repr__(self):
        contents = _contents_text(self)
        return f"{type(self).__name__}({_factory_text(self.default_factory)}, {contents})"


def _contents_text(mapping):
    return "{...}" if _is_active(_contents_text, mapping) else dict.__repr__(mapping)


def _factory_text(factory):
    return "..." if _is_active(_factory_text, factory) else repr(factory)


def _second(pair):
    return pair[1]


def _positive(pairs):
    counter = Counter()
    for item, count in pairs:
        if count > 0:
            counter[item] = count
    return counter


def _drop_unless_positive(counter):
    for item, count in list(counter.items()):
        if not count > 0:
            del counter[item]
    return counter


def _only_in(counter, other):
    return [(item, count) for item, count in counter.items() if item not in other]


def _paired_counts(left, right):
    return [(left[item], right[item]) for item in [*left, *right]]


def _repeated(pairs):
    for item, count in pairs:
        for _ in range(count):
            yield item


class Counter(dict):
    def __init__(self, iterable=None, /, **kwargs):
        self.update(iterable, **kwargs)

    @classmethod
    def fromkeys(cls, iterable, v=None):
        raise NotImplementedError("Counter.fromkeys() is undefined.  Use Counter(iterable) instead.")

    def __missing__(self, key):
        return 0

    def __delitem__(self, key):
        dict.pop(self, key, None)

    def update(self, iterable=None, /, **kwargs):
        if _mixins.is_mapping(iterable):
            if self:
                for item, count in iterable.items():
                    self[item] = count + self.get(item, 0)
            else:
                dict.update(self, iterable)
        elif iterable is not None:
            if type(iterable) in (list, tuple, str):
                items = tuple(iterable)
                iterable = items[_tally(self, items):]
            for item in iterable:
                self[item] = self.get(item, 0) + 1
        if kwargs:
            self.update(kwargs)

    def subtract(self, iterable=None, /, **kwargs):
        if _mixins.is_mapping(iterable):
            for item, count in iterable.items():
                self[item] = self.get(item, 0) - count
        elif iterable is not None:
            for item in iterable:
                self[item] = self.get(item, 0) - 1
        if kwargs:
            self.subtract(kwargs)

    def total(self):
        return sum(self.values())

    def most_common(self, n=None):
        if n is None:
            return sorted(self.items(), key=_second, reverse=True)
        return _nlargest(n, self.items(), key=_second)

    def elements(self):
        return _repeated(iter(self.items()))

    def __copy__(self):
        return type(self)(dict(self))

    def copy(self):
        return type(self)(self)

    def __repr__(self):
        if not self:
            return f"{type(self).__name__}()"
        try:
            ranked = dict(self.most_common())
        except TypeError:
            ranked = dict(self)
        return f"{type(self).__name__}({ranked!r})"

    def __eq__(self, other):
        if not isinstance(other, Counter):
            return NotImplemented
        return all(mine == theirs for mine, theirs in _paired_counts(self, other))

    def __ne__(self, other):
        return not self == other if isinstance(other, Counter) else NotImplemented

    def __le__(self, other):
        if not isinstance(other, Counter):
            return NotImplemented
        return all(mine <= theirs for mine, theirs in _paired_counts(self, other))

    def __ge__(self, other):
        if not isinstance(other, Counter):
            return NotImplemented
        return all(mine >= theirs for mine, theirs in _paired_counts(self, other))

    def __lt__(self, other):
        return self <= other and self != other if isinstance(other, Counter) else NotImplemented

    def __gt__(self, other):
        return self >= other and self != other if isinstance(other, Counter) else NotImplemented

    def __pos__(self):
        return _positive(self.items())

    def __neg__(self):
        return _positive([(item, 0 - count) for item, count in self.items()])

    def __add__(self, other):
        if not isinstance(other, Counter):
            return NotImplemented
        return _positive([(item, count + other[item]) for item, count in self.items()] + _only_in(other, self))

    def __sub__(self, other):
        if not isinstance(other, Counter):
            return NotImplemented
        negated = [(item, 0 - count) for item, count in _only_in(other, self)]
        return _positive([(item, count - other[item]) for item, count in self.items()] + negated)

    def __or__(self, other):
        if not isinstance(other, Counter):
            return NotImplemented
        larger = [(item, max(count, other[item])) for item, count in self.items()]
        return _positive(larger + _only_in(other, self))

    def __and__(self, other):
        if not isinstance(other, Counter):
            return NotImplemented
        return _positive([(item, min(other[item], count)) for item, count in self.items()])

    def __iadd__(self, other):
        for item, count in other.items():
            self[item] += count
        return _drop_unless_positive(self)

    def __isub__(self, other):
        for item, count in other.items():
            self[item] -= count
        return _drop_unless_positive(self)

    def __ior__(self, other):
        for item, count in other.items():
            if count > self[item]:
                self[item] = count
        return _drop_unless_positive(self)

    def __iand__(self, other):
        for item, count in self.items():
            self[item] = min(count, other[item])
        return _drop_unless_positive(self)


