"""Named tuples, which both `collections` and `typing` offer."""

_bind = _native("records.bind")
_calling_module = _native("records.calling_module")

_REQUIRED = object()
_KEYWORDS = """False None True and as assert async await break class continue def del elif else except finally
for from global if import in is lambda nonlocal not or pass raise return try while with yield""".split()


def is_name(name):
    return isinstance(name, str) and name.isidentifier() and name not in _KEYWORDS


def _check_name(name):
    if not name.isidentifier():
        raise ValueError(f"Type names and field names must be valid identifiers: {name!r}")
    if name in _KEYWORDS:
        raise ValueError(f"Type names and field names cannot be a keyword: {name!r}")


def _field_names(given, rename):
    names = []
    for name in given.replace(",", " ").split() if isinstance(given, str) else map(str, given):
        try:
            _check_name(name)
            if name.startswith("_") or name in names:
                raise ValueError(f"Field names must be distinct, and cannot start with an underscore: {name!r}")
        except ValueError:
            if not rename:
                raise
            name = f"_{len(names)}"
        names.append(name)
    return tuple(names)


def _record(cls, fields):
    return tuple.__new__(cls, fields)


def _field(index):
    return property(lambda self: _plain(self)[index])


# The machine knows the getters of fields by this one's code, and reads their index from their cell.
_FIELD_GETTER = _field(0).fget


def namedtuple(typename, field_names, *, rename=False, defaults=None, module=None):
    typename = str(typename)
    names = _field_names(field_names, rename)
    _check_name(typename)
    defaults = None if defaults is None else tuple(defaults)
    required = len(names) - len(defaults or ())
    if required < 0:
        raise TypeError("Got more default values than field names")
    positions = tuple(range(len(names)))

    def signature_with(given):
        given = tuple(given or ())[-len(names):] if names else ()
        return (f"{typename}.__new__", positions, dict(zip(names, positions)),
                (_REQUIRED,) * (len(names) - len(given)) + given, _REQUIRED)

    signature = signature_with(defaults)

    def __new__(cls, /, *args, **kwargs):
        # A program may have assigned other defaults.
        given = own["__defaults__"]
        return _record(cls, _bind(signature if given is defaults else signature_with(given), args, kwargs))

    def parameters():
        """What `inspect.signature` shows."""
        listed, types = [("_cls", {})], __new__.__annotations__
        for name, default in zip(names, signature_with(own["__defaults__"])[3]):
            options = {"annotation": types[name]} if name in types else {}
            listed.append((name, options | ({} if default is _REQUIRED else {"default": default})))
        return listed, {}

    own = vars(__new__)
    own.update(__defaults__=defaults, _parameters__=parameters)

    def _make(cls, iterable):
        record = _record(cls, iterable)
        if len(record) != len(names):
            raise TypeError(f"Expected {len(names)} arguments, got {len(record)}")
        return record

    def _replace(self, /, **changes):
        record = self._make([changes.pop(name, value) for name, value in zip(names, self)])
        if changes:
            raise ValueError(f"Got unexpected field names: {list(changes)!r}")
        return record

    def _asdict(self):
        return dict(zip(self._fields, self))

    def __repr__(self):
        fields = ", ".join([f"{name}={_repr_text(value)}" for name, value in zip(names, _plain(self))])
        return f"{type(self).__name__}({fields})"

    return type(typename, (tuple,), {
        "__module__": _calling_module() if module is None else module,
        "__doc__": f"{typename}({', '.join(names)}{',' if len(names) == 1 else ''})",
        "__slots__": (),
        "__match_args__": names,
        "_fields": names,
        "_field_defaults": dict(zip(names[required:], defaults or ())),
        "__new__": (new := staticmethod(__new__)),
        # `construct` in records.rs does the work of this `__new__`, unless a subclass has its own.
        "__plain_new__": (new, len(names), signature),
        "_make": classmethod(_make),
        "_replace": _replace,
        "_asdict": _asdict,
        "__getnewargs__": lambda self: _plain(self),
        "__repr__": __repr__,
        **{name: _field(index) for index, name in enumerate(names)},
    })
