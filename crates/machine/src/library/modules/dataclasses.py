"""Dataclasses, whose methods are closures over a description of the fields: see records.rs.

In a quoted or postponed annotation, `ClassVar`, `InitVar` and `KW_ONLY` are known by their spelling.
The compiler refuses to give them other names.
"""

from copy import deepcopy as _deepcopy
from _records import is_name as _is_name

_bind = _native("records.bind")
_fill = _native("records.fill")
_store = _native("records.store")
_values = _native("records.values")
_namespace = _native("records.namespace")


class FrozenInstanceError(AttributeError):
    pass


class _MISSING_TYPE:
    pass


class _KW_ONLY_TYPE:
    pass


MISSING = _MISSING_TYPE()
KW_ONLY = _KW_ONLY_TYPE()
# Packages that convert dataclasses use these private names of CPython's.
_FIELDS, _FIELD, _FIELD_CLASSVAR, _FIELD_INITVAR = "__dataclass_fields__", object(), object(), object()
# Stands for the value of a field whose factory has yet to be called.
_FROM_FACTORY = type("_HAS_DEFAULT_FACTORY_CLASS", (), {"__repr__": lambda self: "<factory>"})()


class InitVar:
    def __init__(self, type):
        self.type = type

    def __class_getitem__(cls, type):
        return InitVar(type)

    def __repr__(self):
        return f"dataclasses.InitVar[{self.type.__name__ if isinstance(self.type, type) else repr(self.type)}]"


class Field:
    def __init__(self, default, default_factory, init, repr, hash, compare, metadata, kw_only):
        self.name = None
        self.default = default
        self.default_factory = default_factory
        self.init = init
        self.repr = repr
        self.hash = hash
        self.compare = compare
        self.metadata = _MappingProxy({} if metadata is None else metadata)
        self.kw_only = kw_only
        self._kind = "field"

    def __getattr__(self, name):
        if name == "_field_type":
            return {"field": _FIELD, "ClassVar": _FIELD_CLASSVAR, "InitVar": _FIELD_INITVAR}[self._kind]
        if name == "type":
            return None if self.name is None else _unsupported("the type of a field after `from __future__ import annotations`")
        raise AttributeError(f"'Field' object has no attribute {name!r}")

    def __repr__(self):
        _unsupported("printing a dataclass's Field")

    def __set_name__(self, owner, name):
        if set_name := _special(self.default, "__set_name__"):
            set_name(owner, name)

    def __class_getitem__(cls, key):
        return _generic_alias(cls, key)


class _Signature:
    """Stands for the `__doc__` that CPython writes from the values of the annotations."""

    def __get__(self, instance, owner):
        if "inspect" not in _modules:
            _unsupported("the generated `__doc__` of a dataclass, in a program that does not import `inspect`,")
        return owner.__name__ + str(_modules["inspect"].signature(owner)).replace(" -> None", "")


class _DataclassParams:
    def __init__(self, **options):
        for name, value in options.items():
            setattr(self, name, value)

    def __repr__(self):
        return f"_DataclassParams({','.join([f'{name}={value!r}' for name, value in _namespace(self).items()])})"


def field(*, default=MISSING, default_factory=MISSING, init=True, repr=True, hash=None, compare=True,
          metadata=None, kw_only=MISSING):
    if default is not MISSING and default_factory is not MISSING:
        raise ValueError("cannot specify both default and default_factory")
    return Field(default, default_factory, init, repr, hash, compare, metadata, kw_only)


def dataclass(cls=None, /, *, init=True, repr=True, eq=True, order=False, unsafe_hash=False, frozen=False,
              match_args=True, kw_only=False, slots=False, weakref_slot=False):
    def decorate(cls):
        options = _DataclassParams(init=init, repr=repr, eq=eq, order=order, unsafe_hash=unsafe_hash, frozen=frozen)
        if weakref_slot and not slots:
            raise TypeError("weakref_slot is True but slots is False")
        _complete(cls, options, match_args, kw_only, slots)
        return _with_slots(cls, frozen, weakref_slot) if slots else cls

    return decorate if cls is None else decorate(cls)


def _named_by(text, cls):
    """What the start of a quoted annotation means in the class's module. Like CPython, we look no further."""
    end = min([at for at, char in enumerate(text) if not (char.isalnum() or char.isspace() or char in "_.")], default=None)
    words = text[:end].replace(".", " . ").split()
    value = _modules.get(cls.__module__)
    for name in words[:3:2] if words[1:2] == ["."] else words[:1]:
        if _class_of(value) is not _class_of(_main_module()):
            return None
        value = _Globals(value).get(name)
    return value


def _kind_of(annotation):
    if annotation is KW_ONLY:
        return "KW_ONLY"
    if annotation is InitVar or isinstance(annotation, InitVar):
        return "InitVar"
    if type(annotation).__module__ == "typing":
        return "ClassVar" if repr(getattr(annotation, "__origin__", annotation)) == "typing.ClassVar" else "field"
    return "field"


def _declare(cls, name, kind, kw_only):
    default = getattr(cls, name, MISSING)
    if isinstance(default, _Slot):
        default = MISSING
    declared = default if isinstance(default, Field) else field(default=default)
    declared.name = name
    declared._kind = kind
    if kind != "field" and declared.default_factory is not MISSING:
        raise TypeError(f"field {name} cannot have a default factory")
    if kind == "ClassVar":
        if declared.kw_only is not MISSING:
            raise TypeError(f"field {name} is a ClassVar but specifies kw_only")
    elif declared.kw_only is MISSING:
        declared.kw_only = kw_only
    if kind == "field" and type(declared.default).__hash__ is None:
        raise ValueError(f"mutable default {type(declared.default)} for field {name} is not allowed: "
                         "use default_factory")
    if declared is default:
        if declared.default is MISSING:
            delattr(cls, name)
        else:
            setattr(cls, name, declared.default)
    return declared


def _gather(cls, own, kw_only):
    gathered = {}
    for base in cls.__mro__[:0:-1]:
        gathered.update(getattr(base, "__dataclass_fields__", {}))
    annotations = _plain(own.get("__annotations__", {}))
    has_marker = False
    for name, annotation in annotations.items():
        kind = _kind_of(_named_by(annotation, cls) if isinstance(annotation, str) else annotation)
        if kind != "KW_ONLY":
            gathered[name] = _declare(cls, name, kind, kw_only)
            if annotations is own["__annotations__"]:
                gathered[name].type = annotation
        elif has_marker:
            raise TypeError(f"{name!r} is KW_ONLY, but KW_ONLY has already been specified")
        else:
            has_marker = kw_only = True
    for name, value in own.items():
        if isinstance(value, Field) and name not in annotations:
            raise TypeError(f"{name!r} is a field but has no type annotation")
    return gathered


def _complete(cls, options, match_args, kw_only, slots):
    own = _namespace(cls)
    gathered = _gather(cls, own, kw_only)
    inherited = [base.__dataclass_params__.frozen for base in cls.__mro__[1:] if is_dataclass(base)]
    if inherited and any(inherited) != bool(options.frozen):
        raise TypeError("frozen and non-frozen dataclasses cannot inherit from each other")
    if options.order and not options.eq:
        raise ValueError("eq must be true if order is true")
    if not own.get("__doc__"):
        cls.__doc__ = _Signature()
    cls.__dataclass_params__ = options
    cls.__dataclass_fields__ = gathered
    stored = [each for each in gathered.values() if each._kind == "field"]
    compared = tuple([each.name for each in stored if each.compare])
    entries = [each for each in gathered.values() if each._kind != "ClassVar"]

    # The class's own definition wins over one of these, and is an error beside one of those.
    optional, exclusive = {}, {}
    if options.init:
        signature = _signature(cls, entries)
        optional["__init__"] = _initializer(cls, entries, signature, bool(options.frozen), slots)
        _describe(optional["__init__"], entries, signature)
    if options.repr:
        optional["__repr__"] = _printer(tuple([each.name for each in stored if each.repr]))
    if options.eq:
        optional["__eq__"] = _equality(compared)
    if match_args:
        optional["__match_args__"] = tuple([each.name for each in entries if each.init and not each.kw_only])
    has_own_hash = "__hash__" in own and not (own["__hash__"] is None and "__eq__" in own)
    if options.unsafe_hash and has_own_hash:
        raise TypeError(f"Cannot overwrite attribute __hash__ in class {cls.__name__}")
    if (options.unsafe_hash or options.eq and options.frozen) and not has_own_hash:
        hashed = tuple([each.name for each in stored if (each.compare if each.hash is None else each.hash)])
        if hashed == compared and options.eq and "__eq__" not in own and not issubclass(cls, _DATA_TYPES):
            # Such a key is hashed and compared by one list of fields, without calling the program.
            optional["__hash_fields__"] = compared
        else:
            own.pop("__hash__", None)
            optional["__hash__"] = _hasher(hashed)
    elif options.eq and not has_own_hash:
        own.pop("__hash__", None)
        optional["__hash__"] = None
    if options.order:
        exclusive.update({name: _ordering(compared, test) for name, test in _ORDERINGS.items()})
    if options.frozen:
        exclusive.update(_freezing(cls, [each.name for each in stored]))
    for name, member in (optional | exclusive).items():
        if name not in own:
            if callable(member):
                member.__name__, member.__qualname__ = name, f"{cls.__qualname__}.{name}"
            setattr(cls, name, member)
        elif name in exclusive:
            raise TypeError(f"Cannot overwrite attribute {name} in class {cls.__name__}")
    if abstract := getattr(cls, "__abstractmethods__", None):
        cls.__abstractmethods__ = frozenset([name for name in abstract if _wraps_abstract_method(getattr(cls, name, None))])


def _signature(cls, entries):
    positional, keywords, defaults = [], {}, []
    for index, entry in enumerate(entries):
        default = entry.default if entry.default_factory is MISSING else _FROM_FACTORY
        if entry.init and not entry.kw_only:
            if default is MISSING and positional and defaults[positional[-1]] is not MISSING:
                raise TypeError(f"non-default argument {entry.name!r} follows default argument")
            positional.append(index)
        if entry.init:
            keywords[entry.name] = index
        defaults.append(None if default is MISSING and not entry.init else default)
    if only := [entry.name for entry in entries if entry.init and entry.kw_only]:
        keywords[None] = {name: defaults[keywords[name]] for name in only if defaults[keywords[name]] is not MISSING}
    return f"{cls.__qualname__}.__init__", tuple(positional), keywords, defaults, MISSING


def _parameters(entries, signature):
    """What `inspect.signature` shows of `__init__`: each parameter's name and options, and the options of the whole."""
    listed = [("__dataclass_self__" if any([it.name == "self" for it in entries]) else "self", {})]
    for entry in sorted([it for it in entries if it.init], key=lambda it: bool(it.kw_only)):
        default = signature[2][None].get(entry.name, MISSING) if entry.kw_only else signature[3][signature[2][entry.name]]
        options = {"annotation": entry.type} | ({} if default is MISSING else {"default": default})
        listed.append((entry.name, options | ({"kind": 3} if entry.kw_only else {})))
    return listed, {"return_annotation": None}


def _change_defaults(signature, initializer, are_positional, given):
    """The machine calls this for an assignment to `__defaults__` or `__kwdefaults__`."""
    name, kind = ("__defaults__", tuple) if are_positional else ("__kwdefaults__", dict)
    if given is not None and not isinstance(given, kind):
        raise TypeError(f"{name} must be set to a {kind.__name__} object")
    if not hasattr(initializer, "__wrapped__"):
        _, positional, keywords, defaults, _ = signature
        if are_positional:
            for back, index in enumerate(reversed(positional), 1):
                defaults[index] = given[-back] if back <= len(given or ()) else MISSING
        else:
            keywords[None] = {} if given is None else given
        vars(initializer)[name] = given
    elif given is not vars(initializer)[name]:
        _unsupported("replacing the defaults of a wrapper of a dataclass's `__init__`")


def _describe(initializer, entries, signature):
    initializer._parameters__ = lambda: _parameters(entries, signature)
    initializer._change_defaults__ = lambda *arguments: _change_defaults(signature, *arguments)
    listed = _parameters(entries, signature)[0][1:]
    initializer.__annotations__ = {name: options["annotation"] for name, options in listed} | {"return": None}
    positional = tuple([it["default"] for _, it in listed if "default" in it and "kind" not in it])
    vars(initializer).update(__defaults__=positional or None, __kwdefaults__=signature[2].get(None) or None)


def _initializer(cls, entries, signature, is_frozen, has_slots):
    def is_stored(entry):
        # Without slots, a default that is no parameter is found in the class.
        has_value = entry.init or entry.default_factory is not MISSING or has_slots and entry.default is not MISSING
        return entry._kind == "field" and has_value

    names = tuple([entry.name if is_stored(entry) else None for entry in entries])
    factories = [entry.default_factory for entry in entries]
    passed_on = [index for index, entry in enumerate(entries) if entry._kind == "InitVar"]
    has_post_init = hasattr(cls, "__post_init__")
    assign = object.__setattr__ if is_frozen else setattr

    def __init__(self, /, *args, **kwargs):
        values = _bind(signature, args, kwargs)
        index = _store(self, names, values, 0, _FROM_FACTORY, is_frozen)
        while index is not None:
            value = values[index]
            assign(self, names[index], factories[index]() if value is _FROM_FACTORY else value)
            index = _store(self, names, values, index + 1, _FROM_FACTORY, is_frozen)
        if has_post_init:
            self.__post_init__(*[values[each] for each in passed_on])

    if has_post_init or not all([any([it is plain for plain in (MISSING, list, dict, set)]) for it in factories]):
        return __init__
    return _quick_initializer((signature, names, _FROM_FACTORY, is_frozen, factories), __init__)


def _quick_initializer(plan, general):
    def __init__(self, /, *args, **kwargs):
        if not _fill(self, plan, args, kwargs):
            general(self, *args, **kwargs)

    return __init__


# `construct` in records.rs knows such an initializer by this one's code, and does its work from the plan.
_QUICK_INITIALIZER = _quick_initializer(None, None)


def _printer(names):
    def __repr__(self):
        if _is_active(__repr__, self):
            return "..."
        shown = []
        for name in names:
            shown.append(f"{name}={getattr(self, name)!r}")
        return f"{type(self).__qualname__}({', '.join(shown)})"

    return __repr__


def _read(record, names):
    return tuple([getattr(record, name) for name in names])


def _equality(names):
    def __eq__(self, other):
        if type(other) is not type(self):
            return NotImplemented
        return (_values(self, names) or _read(self, names)) == (_values(other, names) or _read(other, names))

    return __eq__


# The machine hashes an instance of one of these by its plain value, unless its class has a `__hash__`.
_DATA_TYPES = (int, float, complex, str, bytes, bytearray, list, tuple, dict, set, frozenset)


def _hasher(names):
    def __hash__(self):
        return hash(_read(self, names))

    return __hash__


_ORDERINGS = {"__lt__": tuple.__lt__, "__le__": tuple.__le__, "__gt__": tuple.__gt__, "__ge__": tuple.__ge__}


def _ordering(names, test):
    def compare(self, other):
        if type(other) is not type(self):
            return NotImplemented
        return test(_values(self, names) or _read(self, names), _values(other, names) or _read(other, names))

    return compare


# record_order.rs knows these methods by their code.
_EQUALITY, _ORDERING = _equality(None), _ordering(None, None)


def _freezing(cls, names):
    def __setattr__(self, name, value):
        if type(self) is cls or name in names:
            raise FrozenInstanceError(f"cannot assign to field {name!r}")
        super(cls, self).__setattr__(name, value)

    def __delattr__(self, name):
        if type(self) is cls or name in names:
            raise FrozenInstanceError(f"cannot delete field {name!r}")
        super(cls, self).__delattr__(name)

    return {"__setattr__": __setattr__, "__delattr__": __delattr__}


def _get_fields(self):
    return [getattr(self, each.name) for each in fields(self)]


def _set_fields(self, state):
    for each, value in zip(fields(self), state):
        object.__setattr__(self, each.name, value)


def _with_slots(cls, is_frozen, has_weakref_slot):
    namespace = _namespace(cls)
    if "__slots__" in namespace:
        raise TypeError(f"{cls.__name__} already specifies __slots__")
    inherited = [name for ancestor in cls.__mro__[1:] for name in _slot_names(_namespace(ancestor))]
    names = [each.name for each in fields(cls)]
    namespace = {name: value for name, value in namespace.items() if name not in names}
    namespace["__slots__"] = tuple([name for name in names + ["__weakref__"] * bool(has_weakref_slot) if name not in inherited])
    if is_frozen:
        namespace = namespace | {"__getstate__": _get_fields, "__setstate__": _set_fields} | namespace
    slotted = type(cls)(cls.__name__, cls.__bases__, namespace)
    slotted.__qualname__ = cls.__qualname__
    return slotted


def make_dataclass(cls_name, fields, *, bases=(), namespace=None, **options):
    annotations, defaults = {}, {}
    for entry in fields:
        parts = (entry, "typing.Any") if isinstance(entry, str) else entry
        if len(parts) not in (2, 3):
            raise TypeError(f"Invalid field: {entry!r}")
        name, annotation, *default = parts
        if not _is_name(name) or name in annotations:
            raise TypeError(f"Field names must be distinct identifiers, and not keywords: {name!r}")
        annotations[name] = annotation
        if default:
            defaults[name] = default[0]

    def body(members):
        for name, value in {"__module__": "types", **(namespace or {}), **defaults, "__annotations__": annotations}.items():
            members[name] = value

    return dataclass(_build_class(body, cls_name, *bases), **options)


def is_dataclass(obj):
    return hasattr(obj if isinstance(obj, type) else type(obj), "__dataclass_fields__")


def fields(class_or_instance):
    gathered = getattr(class_or_instance, "__dataclass_fields__", None)
    if gathered is None:
        raise TypeError("must be called with a dataclass type or instance")
    return tuple([each for each in gathered.values() if each._kind == "field"])


def _require_instance(obj, function):
    if not hasattr(type(obj), "__dataclass_fields__"):
        raise TypeError(f"{function}() should be called on dataclass instances")


def _convert(value, make_record):
    """A deep copy in which `make_record` turns each dataclass's (name, value) pairs into something else."""
    cls = type(value)
    if cls is str or cls is int or cls is float or cls is bool or value is None:
        return value
    if hasattr(cls, "__dataclass_fields__"):
        return make_record([(each.name, _convert(getattr(value, each.name), make_record)) for each in fields(value)])
    if isinstance(value, (list, tuple)):
        items = (_convert(item, make_record) for item in value)
        return cls(*items) if isinstance(value, tuple) and hasattr(value, "_fields") else cls(items)
    if isinstance(value, dict):
        return cls((_convert(key, make_record), _convert(item, make_record)) for key, item in value.items())
    return _deepcopy(value)


def asdict(obj, *, dict_factory=dict):
    _require_instance(obj, "asdict")
    return _convert(obj, dict_factory)


def astuple(obj, *, tuple_factory=tuple):
    _require_instance(obj, "astuple")
    return _convert(obj, lambda pairs: tuple_factory([value for _, value in pairs]))


def replace(obj, /, **changes):
    _require_instance(obj, "replace")
    for name, entry in obj.__dataclass_fields__.items():
        if entry._kind == "ClassVar":
            continue
        if name in changes:
            if not entry.init:
                raise ValueError(f"field {name} is declared with init=False, it cannot be specified with replace()")
        elif entry.init:
            if entry._kind == "InitVar" and entry.default is MISSING:
                raise ValueError(f"InitVar {name!r} must be specified with replace()")
            changes[name] = getattr(obj, name)
    return type(obj)(**changes)
