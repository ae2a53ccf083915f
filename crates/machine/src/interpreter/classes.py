# Making classes and instances, and the methods of `type` that call the program.


def _build_class(body, name, /, *written, **keywords):
    bases = _resolve_bases(written)
    metaclass = keywords.pop("metaclass") if "metaclass" in keywords else _class_of(bases[0]) if bases else type
    if isinstance(metaclass, type):
        metaclass = _most_derived_metaclass(metaclass, bases)
    namespace = {}
    if metaclass is not type and (prepare := getattr(metaclass, "__prepare__", None)) is not None:
        namespace = prepare(name, bases, **keywords)
        if _special(namespace, "__getitem__") is None:
            raise TypeError(f"__prepare__() must return a mapping, not {type(namespace).__name__}")
    cell = body(namespace if type(namespace) is dict else _Namespace(namespace))
    if cell is not None:
        namespace["__classcell__"] = cell
    if bases is not written:
        namespace["__orig_bases__"] = written
    if metaclass is type:
        return _make_class(type, name, bases, namespace, keywords)
    cls = metaclass(name, bases, namespace, **keywords)
    if cell is not None and isinstance(cls, type) and (held := _cell_contents(cell)) is not cls:
        if held is None:
            raise RuntimeError(f"__class__ not set defining {name!r} as {cls!r}. "
                               "Was __classcell__ propagated to type.__new__?")
        raise TypeError(f"__class__ set to {held!r} defining {name!r} as {cls!r}")
    return cls


def _resolve_bases(written):
    bases, has_changed = [], False
    for base in written:
        if isinstance(base, type) or not hasattr(base, "__mro_entries__"):
            bases.append(base)
            continue
        entries = base.__mro_entries__(written)
        if not isinstance(entries, tuple):
            raise TypeError("__mro_entries__ must return a tuple")
        bases += entries
        has_changed = True
    return tuple(bases) if has_changed else written


def _most_derived_metaclass(metaclass, bases):
    for base in bases:
        other = _class_of(base)
        if not _inherits(metaclass, other):
            if not _inherits(other, metaclass):
                raise TypeError("metaclass conflict: the metaclass of a derived class must be "
                                "a (non-strict) subclass of the metaclasses of all its bases")
            metaclass = other
    return metaclass


def _delete_class_variable(namespace, name):
    try:
        del (namespace if type(namespace) is dict else namespace.mapping)[name]
        return
    except Exception:
        pass
    _name_error(name)


def _type_new(metaclass, name, bases, namespace, keywords, module):
    """`type.__new__`. The module is that of the code that called it."""
    if not (isinstance(name, str) and isinstance(bases, tuple) and isinstance(namespace, dict)):
        raise TypeError("type() takes a name, a tuple of bases and a dict")
    bases = _plain(bases)
    winner = _most_derived_metaclass(metaclass, bases)
    if winner is not metaclass and winner.__new__ is not type.__new__:
        return winner.__new__(winner, name, bases, namespace, **keywords)
    namespace = dict(namespace)
    namespace.setdefault("__module__", module)
    return _make_class(winner, name, bases, namespace, keywords)


def _type_call(arguments, keywords, module):
    """`type(name, bases, namespace)`"""
    cls = _type_new(type, *arguments, keywords, module)
    if isinstance(cls, type) and _class_of(cls) is not type:
        _special(cls, "__init__")(*arguments, **keywords)
    return cls


def _has_slots(namespace):
    """A class that CPython writes in C has no `__slots__` there, so the one that stands for it says `__c_slots__`."""
    return "__slots__" in namespace or "__c_slots__" in namespace


def _slot_names(namespace):
    slots = namespace.get("__slots__", namespace.get("__c_slots__", ()))
    if not isinstance(slots, (str, bytes, tuple, list, dict, set, frozenset)):
        _unsupported("`__slots__` that is not a collection of names")
    return [slots] if isinstance(slots, str) else list(slots)


def _new_slots(class_name, namespace):
    """The descriptors that a class gets from its `__slots__`, by name."""
    slots, prefix = {}, class_name.lstrip("_")
    for name in _slot_names(namespace):
        if not (isinstance(name, str) and name.isidentifier()):
            raise TypeError("__slots__ must be identifiers")
        if prefix and name[:2] == "__" != name[-2:]:
            name = f"_{prefix}{name}"
        if name not in ("__dict__", "__weakref__"):
            if name in namespace:
                raise ValueError(f"{name!r} in __slots__ conflicts with class variable")
            slots[_plain(name)] = _Slot(_plain(name))
    return {name: slots[name] for name in sorted(slots)}


def _check_slots(cls, namespace):
    names = _slot_names(namespace)
    base = cls.__base__
    if names and issubclass(base, (int, bytes, tuple, type)):
        raise TypeError(f"nonempty __slots__ not supported for subtype of '{base.__name__}'")
    for name in names:
        if name in ("__dict__", "__weakref__"):
            inherited = [_class_table(each) for each in base.__mro__ if each.__module__ != "builtins"]
            if names.count(name) > 1 or any(not _has_slots(it) or name in _slot_names(it) for it in inherited):
                raise TypeError(f"{name} slot disallowed: we already got one")


def _make_class(metaclass, name, bases, namespace, keywords):
    qualified_name = namespace.pop("__qualname__", name)
    cell = namespace.pop("__classcell__", _make_class)
    if cell is _make_class:
        cell = None
    elif type(cell).__name__ != "cell":
        raise TypeError(f"__classcell__ must be a nonlocal cell, not {type(cell)!r}")
    if metaclass is not type and _class_attribute(metaclass, "mro") is not None:
        _unsupported("a metaclass that defines `mro`")
    slots = _new_slots(name, namespace) if _has_slots(namespace) else {}
    namespace.update(slots)
    # This marks where CPython adds entries of its own (see `_class_entries`), and says whether instances have slots.
    namespace["<implicit>"] = bool(slots)
    for base in bases:
        if _inherits(_class_of(base), type) and _class_attribute(base, "<implicit>"):
            namespace["<implicit>"] = True
    if "__del__" in namespace and _is_for_package():
        # Among slots, the mark of an instance that is watched is not in its `__dict__`.
        namespace["_del__"], namespace["<implicit>"] = _call_del, True
    namespace.setdefault("__doc__", None)
    if "__eq__" in namespace and "__hash_fields__" not in namespace:
        namespace.setdefault("__hash__", None)
    function = type(_make_class)
    if type(namespace.get("__new__")) is function:
        namespace["__new__"] = staticmethod(namespace["__new__"])
    for implicit in ("__init_subclass__", "__class_getitem__"):
        if type(namespace.get(implicit)) is function:
            namespace[implicit] = classmethod(namespace[implicit])
    cls = _new_class(name, qualified_name, bases or (object,), namespace, cell, metaclass)
    if _has_slots(namespace):
        _check_slots(cls, namespace)
    for slot in slots.values():
        slot.__objclass__ = cls
    if not _is_building():
        _name_class(cls, qualified_name)
    if _classes is not None:
        _classes.append(cls)
    for key, value in namespace.items():
        if type(value) is not property and (set_name := _special(value, "__set_name__")):
            try:
                set_name(cls, key)
            except Exception as error:
                problem = RuntimeError(f"Error calling __set_name__ for '{key}' in '{name}'")
                problem.__context__ = error
                raise problem from error
    super(cls, cls).__init_subclass__(**keywords)
    return cls


def _subclasses(cls):
    if _classes is None or cls.__module__ == "builtins":
        _unsupported("`__subclasses__` of a built-in class, or by a computed name")
    return [each for each in _classes if any([base is cls for base in each.__bases__])]


def _forget_classes():
    """The builder calls this if nothing will ask for subclasses, so that a local class can be collected."""
    global _classes
    _classes = None


def _needs_init(instance, cls):
    """Its shortcut also leaves out an `__init__` that would do nothing."""
    return _inherits(_class_of(instance), cls)


def _instantiate(cls, positional, keywords):
    instance = cls.__new__(cls, *positional, **keywords)
    if _needs_init(instance, cls):
        if keywords and isinstance(instance, list) and cls.__init__ is list.__init__:
            # The keywords were for the class's own `__new__`, if it has one.
            keywords = keywords if cls.__new__ is list.__new__ else {}
        if _special(instance, "__init__")(*positional, **keywords) is not None:
            raise TypeError("__init__() should return None")
    return instance


def _refuse_abstract_class(cls):
    names = sorted(cls.__abstractmethods__)
    raise TypeError(f"Can't instantiate abstract class {cls.__name__} "
                    f"with abstract method{'s' * (len(names) > 1)} {', '.join(names)}")


def _wraps_abstract_method(*functions):
    return any([getattr(each, "__isabstractmethod__", False) for each in functions])


def _subclass_fromkeys(cls, keys, value=None, /):
    made = cls()
    for key in keys:
        made[key] = value
    return made


def _subclass_fromhex(cls, text, /):
    return cls((bytes if issubclass(cls, bytes) else bytearray).fromhex(text))


def _subscript_class(cls, key):
    for each in _mro(cls):
        if any([each is it for it in (list, tuple, dict, set, frozenset, enumerate)]) or cls is type:
            return _generic_alias(cls, key)
        if _class_defines(each, "__class_getitem__"):
            return cls.__class_getitem__(key)
    raise TypeError(f"type '{cls.__name__}' is not subscriptable")


def _refuse_posing_class(value):
    if not isinstance(value, _GenericAlias) and isinstance(getattr(value, "__bases__", None), tuple):
        _unsupported("an object that poses as a class by `__bases__`")


def _isinstance(value, classes):
    if _class_of(value) is classes:
        return True
    if _inherits(_class_of(classes), tuple):
        for each in _plain(classes):
            if isinstance(value, each):
                return True
        return False
    check = _special(classes, "__instancecheck__")
    if check is None:
        _refuse_posing_class(classes)
        raise TypeError("isinstance() arg 2 must be a type, a tuple of types, or a union")
    return bool(check(value))


def _type_instancecheck(cls, value, /):
    if _inherits(_class_of(value), cls):
        return True
    claimed = getattr(value, "__class__", None)
    return _inherits(_class_of(claimed), type) and _inherits(claimed, cls)


def _type_subclasscheck(cls, subclass, /):
    if not _inherits(_class_of(subclass), type):
        _refuse_posing_class(subclass)
        raise TypeError("issubclass() arg 1 must be a class")
    return _inherits(subclass, cls)


def _issubclass(cls, classes):
    if _inherits(_class_of(classes), tuple):
        return any(issubclass(cls, each) for each in classes)
    check = _special(classes, "__subclasscheck__")
    if check is None:
        _refuse_posing_class(classes)
        raise TypeError("issubclass() arg 2 must be a class, a tuple of classes, or a union")
    return bool(check(cls))


# A class statement needs the functions above, so the first classes of the prelude come here.


class _Namespace:
    """Wraps what `__prepare__` returned. A class body asks whether a name is there and then fetches it, but the
    program's mapping must see one `__getitem__`, as it does in CPython."""

    def __init__(self, mapping):
        self.mapping = mapping

    def __contains__(self, name):
        try:
            self.found = self.mapping[name]
        except KeyError:
            return False
        return True

    def __getitem__(self, name):
        # An annotation fetches its dict without asking first.
        return self.mapping[name] if name == "__annotations__" else self.found

    def __setitem__(self, name, value):
        self.mapping[name] = value


# The descriptor of a slot. The machine knows it by its attribute `<slot>`, and seldom needs these methods.
class _Slot:
    __module__ = "builtins"

    def __init__(self, name):
        self.__name__ = name
        setattr(self, "<slot>", name)

    def _key(self, instance, must_be_set):
        name, cls = self.__name__, _class_of(instance)
        if not _inherits(cls, self.__objclass__):
            raise TypeError(f"descriptor '{name}' for '{self.__objclass__.__name__}' objects "
                            f"doesn't apply to a '{cls.__name__}' object")
        key = name
        if _class_attribute(cls, name) is not self:
            # If a subclass has declared the slot again, the name is the key of that one.
            slots = [it for each in _mro(cls) if _class_of(it := _class_table(each).get(name)) is _Slot and it.__name__ == name]
            if slots and slots[0] is not self:
                key = f"{name} {len(_mro(self.__objclass__))}"
        if must_be_set and key not in _slots_of(instance):
            raise AttributeError(f"'{cls.__name__}' object has no attribute '{name}'")
        return key

    def __get__(self, instance, owner=None, /):
        if instance is None:
            return self
        key = self._key(instance, True)
        return _slots_of(instance)[key]

    def __set__(self, instance, value, /):
        key = self._key(instance, False)
        _slots_of(instance)[key] = value

    def __delete__(self, instance, /):
        key = self._key(instance, True)
        del _slots_of(instance)[key]

    def __repr__(self):
        return f"<member '{self.__name__}' of '{self.__objclass__.__name__}' objects>"

    def __reduce__(self):
        return getattr, (self.__objclass__, self.__name__)


_Slot.__name__ = _Slot.__qualname__ = "member_descriptor"


class _Forwarded(BaseException):
    """Carries the arguments of `throw`, unchecked, through `yield from` to the program's own `throw`."""


