

# The classes that a program inherits from, and the functions.


class Generic:
    __slots__ = ()

    def __class_getitem__(cls, key):
        return _Alias(cls, _arguments(key))


def _no_instances(self, /, *args, **kwargs):
    if Protocol in type(self).__bases__:
        raise TypeError("Protocols cannot be instantiated")
    super(Protocol, self).__init__(*args, **kwargs)


class Protocol(Generic):
    __slots__ = ()
    __init__ = _no_instances

    def __init_subclass__(cls, /, **keywords):
        super().__init_subclass__(**keywords)
        if Protocol in cls.__bases__:
            if not all([base in (object, Generic, Protocol) or Protocol in base.__bases__ for base in cls.__bases__]):
                if any([hasattr(base, "__implements__") for base in cls.__bases__]):
                    _unsupported("a protocol that inherits from a class of `collections.abc`")
                raise TypeError("Protocols can only inherit from other protocols")
            cls.__membership__ = staticmethod(_refuse_check)


def _refuse_check(value):
    raise TypeError("Instance and class checks can only be used with @runtime_checkable protocols")


def runtime_checkable(cls):
    if Protocol not in cls.__bases__:
        raise TypeError("@runtime_checkable can be only applied to protocol classes")
    own, members = {}, []
    for base in reversed(cls.__mro__):
        if Protocol in base.__bases__:
            own.update(_native("records.namespace")(base))
            members += [*own.get("__annotations__", ()), *own]
    ignored = ("__module__", "__qualname__", "__doc__", "__annotations__", "__slots__", "__init__", "__membership__",
               "__orig_bases__")
    members = [name for name in members if name not in ignored]

    def has_members(value):
        return all(hasattr(value, name) and not (callable(own.get(name)) and getattr(value, name) is None)
                   for name in members)

    cls.__membership__ = staticmethod(has_members)
    return cls


_TUPLE_MACHINERY = ("__new__", "__init__", "__slots__", "__getnewargs__", "_fields", "_field_defaults",
                    "_make", "_replace", "_asdict", "_source")


class NamedTuple:
    def __new__(cls, typename, fields=None, /, **kwargs):
        if fields is not None and kwargs:
            raise TypeError("Either list of fields or keywords can be provided to NamedTuple, not both")
        annotations = kwargs if fields is None else dict(fields)
        made = _namedtuple(typename, list(annotations))
        made.__annotations__ = _as_hints(annotations)
        return made

    @staticmethod
    def __build_subclass__(name, qualified_name, namespace):
        names = list(namespace.get("__annotations__", ()))
        defaults = [namespace[each] for each in names if each in namespace]
        if any(each not in namespace for each in names[len(names) - len(defaults):]):
            raise TypeError("Non-default namedtuple field cannot follow default field")
        made = _namedtuple(name, names, defaults=defaults)
        for member, value in namespace.items():
            if member in _TUPLE_MACHINERY:
                raise AttributeError(f"Cannot overwrite NamedTuple attribute {member}")
            if member not in names and not (member == "__doc__" and value is None):
                setattr(made, member, value)
        made.__annotations__ = _as_hints(namespace.get("__annotations__", {}))
        made.__qualname__ = qualified_name
        return made


def _as_hints(annotations, module=None):
    return {name: _hint(it, module) for name, it in annotations.items()}


def _refuse_typed_dict_check(value):
    raise TypeError("TypedDict does not support instance and class checks")


def _typed_dict(name, qualified_name, annotations, required, total):
    def __build_subclass__(name, qualified_name, namespace, total=True):
        own = namespace.get("__annotations__", {})
        merged = _plain(annotations) | _plain(own)
        return _typed_dict(name, qualified_name, merged, required | _required(own, total), total)

    made = type(name, (dict,), {
        "__module__": _calling_module(),
        "__annotations__": _as_hints(annotations, _calling_module()),
        "__total__": total,
        "__required_keys__": required,
        "__optional_keys__": frozenset(annotations) - required,
        "__new__": staticmethod(lambda cls, /, *args, **kwargs: dict(*args, **kwargs)),
        "__build_subclass__": staticmethod(__build_subclass__),
        "__membership__": staticmethod(_refuse_typed_dict_check),
    })
    made.__qualname__ = qualified_name
    return made


def _required(annotations, total):
    def is_required(hint):
        head = str(hint).partition("[")[0].rpartition(".")[2]
        return head == "Required" or total and head != "NotRequired"

    return frozenset([name for name, hint in _plain(annotations).items() if is_required(hint)])


class TypedDict:
    def __new__(cls, typename, fields=None, /, *, total=True, **kwargs):
        annotations = kwargs if fields is None else dict(fields)
        return _typed_dict(typename, typename, annotations, _required(annotations, total), total)

    @staticmethod
    def __build_subclass__(name, qualified_name, namespace, total=True):
        annotations = namespace.get("__annotations__", {})
        return _typed_dict(name, qualified_name, annotations, _required(annotations, total), total)


def is_typeddict(tp):
    return isinstance(tp, type) and hasattr(tp, "__required_keys__")


def cast(typ, val):
    return val


def assert_type(val, typ, /):
    return val


def assert_never(arg, /):
    raise AssertionError(f"Expected code to be unreachable, but got: {arg!r}")


def _overloaded(*args, **kwargs):
    raise NotImplementedError("You should not call an overloaded function.")


def overload(func):
    return _overloaded


def _marked(target, name):
    try:
        setattr(target, name, True)
    except (AttributeError, TypeError):
        pass
    return target


def final(f):
    return _marked(f, "__final__")


def no_type_check(arg):
    return _marked(arg, "__no_type_check__")


def get_origin(tp):
    if isinstance(tp, _Alias):
        return Annotated if tp._form is Annotated else tp.__origin__
    if isinstance(tp, _Form) and tp._origin is not None:
        return tp._class()
    if isinstance(tp, _GenericAlias):
        return tp.__origin__
    return _UnionType if isinstance(tp, _UnionType) else Generic if tp is Generic else None


def get_args(tp):
    if not isinstance(tp, (_Alias, _GenericAlias, _UnionType)):
        return ()
    if isinstance(tp, _Alias) and tp._form is Callable and tp.__args__[0] is not ...:
        return list(tp.__args__[:-1]), tp.__args__[-1]
    return tp.__args__
