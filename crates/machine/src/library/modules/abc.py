"""`_abc`: what `abc.ABCMeta` needs.

CPython asks each subclass of an abstract class whether it accepts a class, and so keeps a list of them. That
would make every local class part of the agent's state for good. Here a class is instead added to the registries
of its abstract ancestors only if it could change their answers: when it is registered, or has a hook.
"""

# How many registrations there have been. A negative answer is cached with this, and lasts until the next.
_registrations = [0]


class _abc_data:
    def __init__(self):
        self.registry, self.answers = [], {}


def get_cache_token():
    return _registrations[0]


def _abc_init(cls):
    table = _class_table(cls)
    abstract = {name for name, value in table.items() if getattr(value, "__isabstractmethod__", False)}
    for base in cls.__bases__:
        inherited = getattr(base, "__abstractmethods__", ())
        abstract.update([name for name in inherited if getattr(getattr(cls, name, None), "__isabstractmethod__", False)])
    cls.__abstractmethods__ = frozenset(abstract)
    cls._abc_impl = _abc_data()
    # `typing` gives every subclass of a protocol a hook that does nothing.
    if "__subclasshook__" in table and table.get("_is_protocol") is not False:
        _add(_mro(cls)[1:], cls)


def _add(ancestors, subclass):
    for each in ancestors:
        if _class_defines(each, "_abc_impl"):
            each._abc_impl.registry.append(subclass)


def _abc_register(cls, subclass):
    if not isinstance(subclass, type):
        raise TypeError("Can only register classes")
    if not issubclass(subclass, cls):
        if issubclass(cls, subclass):
            raise RuntimeError("Refusing to create an inheritance cycle")
        _add(_mro(cls), subclass)
        _registrations[0] += 1
    return subclass


def _abc_instancecheck(cls, instance):
    actual, claimed = _class_of(instance), instance.__class__
    answer = cls._abc_impl.answers.get(_key(actual))
    if claimed is actual and (answer is True or answer is _registrations[0]):
        return answer is True
    return cls.__subclasscheck__(claimed) or claimed is not actual and cls.__subclasscheck__(actual)


def _key(cls):
    """Keeps the program from being asked, even if the class's metaclass defines `__hash__` or `__eq__`."""
    return cls if _class_of(cls) is type else id(cls)


def _abc_subclasscheck(cls, subclass):
    if not isinstance(subclass, type):
        raise TypeError("issubclass() arg 1 must be a class")
    data = cls._abc_impl
    answer = data.answers.get(_key(subclass))
    if answer is True or answer is _registrations[0]:
        return answer is True
    answer = cls.__subclasshook__(subclass)
    if answer is NotImplemented:
        answer = _inherits(subclass, cls) or any(issubclass(subclass, each) for each in data.registry)
    elif type(answer) is not bool:
        raise AssertionError("__subclasshook__ must return either False, True, or NotImplemented")
    # An answer about a local class would keep that class alive.
    if "<locals>" not in subclass.__qualname__:
        data.answers[_key(subclass)] = answer or _registrations[0]
    return answer


def _get_dump(cls):
    _unsupported("listing the registry of an abstract class")


_reset_registry = _get_dump


def _reset_caches(cls):
    cls._abc_impl.answers.clear()


def check_methods(cls, *names):
    """`_collections_abc._check_methods`, without the cost of a view of each ancestor's `__dict__`."""
    return True if all([_has_method(cls, name) for name in names]) else NotImplemented


def _has_method(cls, name):
    for each in _mro(cls):
        if name == "__hash__" and _class_defines(each, "__hash_fields__") and not _class_defines(each, name):
            return True
        if _class_defines(each, name):
            return _class_table(each).get(name, name != "__hash__" or each.__hash__) is not None
    return False
