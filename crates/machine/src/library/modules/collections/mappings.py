"""`_collections`: this file, deque.py and ordered.py, joined."""

__name__ = "collections"

_tally = _native("collections.tally")


class defaultdict(dict):
    __c_slots__ = ("_factory__",)

    @property
    def default_factory(self):
        return getattr(self, "_factory__", None)

    @default_factory.setter
    def default_factory(self, factory):
        object.__setattr__(self, "_factory__", factory)

    def __init__(self, factory=None, /, *args, **kwargs):
        if factory is not None and not callable(factory):
            raise TypeError("first argument must be callable or None")
        object.__setattr__(self, "_factory__", factory)
        if args or kwargs:
            dict.__init__(self, *args, **kwargs)

    @classmethod
    def fromkeys(cls, iterable, value=None, /):
        self = cls()
        for key in iterable:
            self[key] = value
        return self

    def __missing__(self, key):
        factory = getattr(self, "_factory__", None)
        if factory is None:
            raise KeyError(key)
        self[key] = value = factory()
        return value

    def __copy__(self):
        return type(self)(self.default_factory, self)

    def __reduce__(self):
        return type(self), (self.default_factory,) * (self.default_factory is not None), None, None, iter(self.items())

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
        model = other if isinstance(other, defaultdict) else self
        joined = type(model)(model.default_factory, other)
        dict.update(joined, self)
        return joined

    def __repr__(self):
        contents = _contents_text(self)
        return f"{type(self).__name__}({_plain(_factory_text(self.default_factory))}, {contents})"


def _contents_text(mapping):
    return "{...}" if _is_active(_contents_text, mapping) else dict.__repr__(mapping)


def _factory_text(factory):
    return "..." if _is_active(_factory_text, factory) else repr(factory)


def _count_elements(counts, items):
    if isinstance(counts, dict) and (type(items) is list or type(items) is tuple or type(items) is str):
        items = tuple(items)
        items = items[_tally(counts, items):]
    get = counts.get
    for item in items:
        counts[item] = get(item, 0) + 1


