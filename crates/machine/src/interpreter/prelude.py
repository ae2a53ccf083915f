"""The parts of the interpreter that call the program, and so are written in its language."""


# Calls


def _call(function, /, *arguments):
    return function(*arguments)


def _call_for_effect(function, /, *arguments):
    function(*arguments)


def _call_method(method, receiver, /, *arguments):
    return _bind(method, receiver)(*arguments)


def _call_comparison(method, receiver, other):
    try:
        method = _bind(method, receiver)
    except BaseException:
        return NotImplemented
    return method(other)


def _apply(function, positional, keywords):
    return function(*positional, **keywords)


def _take(iterable, count):
    items = []
    for item in iterable:
        items.append(item)
        if len(items) == count:
            break
    return items


def _extend(items, iterable):
    items.extend(iterable)
    return items


def _merge(merged, mapping):
    if not hasattr(mapping, "keys"):
        raise TypeError(f"'{type(mapping).__name__}' object is not a mapping")
    merged.update(mapping)
    return merged


def _keywords_of(mapping):
    if isinstance(mapping, dict) or not hasattr(mapping, "keys"):
        return _merge({}, mapping)
    keywords = {}
    for name in list(mapping.keys()):
        if name in keywords:
            raise TypeError(f"got multiple values for keyword argument '{name}'")
        keywords[name] = mapping[name]
    return keywords


def _merge_keywords(merged, mapping):
    more = mapping if type(mapping) is dict else _keywords_of(mapping)
    if merged:
        for name in more:
            if name in merged:
                raise TypeError(f"got multiple values for keyword argument '{name}'")
    merged.update(more)
    return merged


def _import_name(module, name):
    if not hasattr(module, name):
        raise ImportError(f"cannot import name '{name}' from '{module.__name__}'")
    return getattr(module, name)


def _in_place_within(instance, name, other):
    result = _special(_plain(instance), name)(other)
    return result if result is NotImplemented else instance


# Classes


def _build_class(body, name, qualified_name, /, *bases, **keywords):
    if len(bases) > 1:
        _unsupported("multiple inheritance")
    if "metaclass" in keywords:
        _unsupported("a metaclass")
    base = bases[0] if bases else object
    if not isinstance(base, type):
        if not hasattr(base, "__mro_entries__"):
            raise TypeError("a base must be a class")
        base = base.__mro_entries__(bases)[0]
    namespace = {}
    cell = body(namespace)
    if hasattr(base, "__build_subclass__"):
        return base.__build_subclass__(name, qualified_name, namespace, **keywords)
    return _make_class(name, qualified_name, base, namespace, cell, keywords)


def _type(name, bases, namespace, module):
    if not (isinstance(bases, tuple) and isinstance(namespace, dict)):
        raise TypeError("type() takes a name, a tuple of bases and a dict")
    if len(bases) > 1:
        _unsupported("multiple inheritance")
    if bases and hasattr(type(bases[0]), "_is_abstract_class"):
        bases = bases[0].__mro_entries__(bases)
    namespace = dict(namespace)
    namespace.setdefault("__module__", module)
    return _make_class(name, name, bases[0] if bases else object, namespace, None, {})


def _slot_names(namespace):
    slots = namespace.get("__slots__", ())
    if not isinstance(slots, (str, bytes, tuple, list, dict, set, frozenset)):
        _unsupported("`__slots__` that is not a collection of names")
    return [slots] if isinstance(slots, str) else list(slots)


def _check_slots(base, namespace):
    names = _slot_names(namespace)
    if names and issubclass(base, (int, bytes, tuple)):
        raise TypeError(f"nonempty __slots__ not supported for subtype of '{base.__name__}'")
    for name in names:
        if not (isinstance(name, str) and name.isidentifier()):
            raise TypeError("__slots__ must be identifiers")
        if name in ("__dict__", "__weakref__"):
            inherited = [_class_table(each) for each in base.__mro__ if each.__module__ != "builtins"]
            if names.count(name) > 1 or any("__slots__" not in it or name in _slot_names(it) for it in inherited):
                raise TypeError(f"{name} slot disallowed: we already got one")
        elif name in namespace:
            raise ValueError(f"{name!r} in __slots__ conflicts with class variable")


def _make_class(name, qualified_name, base, namespace, cell, keywords):
    qualified_name = namespace.pop("__qualname__", qualified_name)
    if "__slots__" in namespace:
        _check_slots(base, namespace)
    if "__class__" in namespace and isinstance(namespace["__class__"], (type, property)):
        _unsupported("a class that poses as another by `__class__`")
    # It marks where CPython adds entries of its own. See `_class_entries`.
    namespace["<implicit>"] = None
    namespace.setdefault("__doc__", None)
    function = type(_make_class)
    if type(namespace.get("__new__")) is function:
        namespace["__new__"] = staticmethod(namespace["__new__"])
    for implicit in ("__init_subclass__", "__class_getitem__"):
        if type(namespace.get(implicit)) is function:
            namespace[implicit] = classmethod(namespace[implicit])
    cls = _new_class(name, qualified_name, base, namespace, cell)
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


def _instantiate(cls, positional, keywords):
    instance = cls.__new__(cls, *positional, **keywords)
    if type(instance) is cls or cls in type(instance).__mro__:
        if keywords and isinstance(instance, list) and cls.__init__ is list.__init__:
            # The keywords were for the class's own `__new__`, if it has one.
            keywords = keywords if cls.__new__ is list.__new__ else {}
        if _special(instance, "__init__")(*positional, **keywords) is not None:
            raise TypeError("__init__() should return None")
    return instance


def _subclass_fromkeys(cls, keys, value=None, /):
    made = cls()
    for key in keys:
        made[key] = value
    return made


def _subclass_fromhex(cls, text, /):
    return cls(bytes.fromhex(text))


def _subscript_class(cls, key):
    for each in cls.__mro__:
        if each in (list, tuple, dict, set, frozenset, enumerate) or cls is type:
            return _generic_alias(cls, key)
        if each.__module__ != "builtins" and "__class_getitem__" in _class_table(each):
            return cls.__class_getitem__(key)
    raise TypeError(f"type '{cls.__name__}' is not subscriptable")


def _refuse_posing_class(value):
    if not isinstance(value, _GenericAlias) and isinstance(getattr(value, "__bases__", None), tuple):
        _unsupported("an object that poses as a class by `__bases__`")


def _isinstance(value, classes):
    if isinstance(classes, tuple):
        return any(isinstance(value, each) for each in classes)
    if isinstance(classes, type):
        return classes.__membership__(value)
    check = _special(classes, "__instancecheck__")
    if check is None:
        _refuse_posing_class(classes)
        raise TypeError("isinstance() arg 2 must be a type, a tuple of types, or a union")
    return bool(check(value))


def _issubclass(cls, classes):
    if isinstance(classes, tuple):
        return any(issubclass(cls, each) for each in classes)
    if isinstance(classes, type):
        _unsupported("`issubclass` with a Protocol or a TypedDict")
    check = _special(classes, "__subclasscheck__")
    if check is None:
        _refuse_posing_class(classes)
        raise TypeError("issubclass() arg 2 must be a class, a tuple of classes, or a union")
    return bool(check(cls))


# Attributes


def _compute_or_getattr(instance, name, function, /, *arguments):
    try:
        return function(*arguments)
    except AttributeError:
        pass
    return _special(instance, "__getattr__")(name)


def _getattr_or(value, name, default):
    try:
        return getattr(value, name)
    except AttributeError:
        return default


def _hasattr(value, name):
    try:
        getattr(value, name)
    except AttributeError:
        return False
    return True


def vars(*value):
    if not value:
        _unsupported("`vars` without an argument")
    if len(value) > 1 or not hasattr(value[0], "__dict__"):
        raise TypeError("vars() takes one argument, which must have a __dict__")
    return value[0].__dict__


def dir(*value):
    if not value:
        _unsupported("`dir` without an argument")
    if len(value) > 1:
        raise TypeError("dir() takes one argument")
    [value] = value
    if _native("records.defines")(value, "__dir__"):
        return sorted(_special(value, "__dir__")())
    if type(value).__name__ in ("module", "method", "super"):
        _unsupported(f"`dir` of a {type(value).__name__}")
    cls = value if isinstance(value, type) else type(value)
    names = _defined_names(cls)
    for each in cls.__mro__:
        if each.__module__ == "builtins":
            names.update(_cpython_members(each).split())
    if cls is not value:
        names.update(_native("records.namespace")(value))
    return sorted(names)


def _defined_names(cls):
    names = set()
    for each in cls.__mro__:
        if each.__module__ == "builtins":
            break
        names.update(_listed_entries(each))
    return names


def _object_repr(value):
    return f"<{_type_text(type(value))} object>"


def _power_modulo(base, exponent, modulus):
    return pow(base, exponent, modulus)


# Exceptions and `with`


def _with_methods(manager):
    enter = _special(manager, "__enter__")
    leave = _special(manager, "__exit__")
    if enter is None or leave is None:
        name = type(manager).__name__
        raise TypeError(f"'{name}' object does not support the context manager protocol")
    return enter, leave


def _exit_arguments(error):
    return type(error), error, error.__traceback__


def _add_note(error, note):
    if not isinstance(note, str):
        raise TypeError("note must be a str")
    if not hasattr(error, "__notes__"):
        error.__notes__ = []
    if not isinstance(error.__notes__, list):
        raise TypeError("Cannot add note: __notes__ is not a list")
    error.__notes__.append(note)


def _exception_with_value(cls, value):
    if not (isinstance(cls, type) and issubclass(cls, BaseException)):
        raise TypeError("only an exception class may have a separate value")
    if isinstance(value, cls):
        return value
    # What goes wrong in making the exception is thrown in its place.
    try:
        made = cls(*value) if isinstance(value, tuple) else cls(value)
    except BaseException as error:
        return error
    if isinstance(made, BaseException):
        return made
    return TypeError(f"calling {cls!r} should have returned an instance of BaseException, not {type(made).__name__}")


# Generators


def _close(generator):
    if generator.gi_running:
        raise ValueError("generator already executing")
    try:
        # Raising it here first gives it the caller's exception as its context.
        raise GeneratorExit
    except GeneratorExit as raised:
        error = raised
    try:
        generator.throw(error)
    except (GeneratorExit, StopIteration):
        return
    raise RuntimeError("generator ignored GeneratorExit")


def _send_onward(iterator, value):
    try:
        if value is None:
            return False, _special(iterator, "__next__")()
        return False, iterator.send(value)
    except StopIteration as end:
        return True, end.value


def _forwarded(thrown, /, *rest):
    if isinstance(thrown, GeneratorExit) or (isinstance(thrown, type) and issubclass(thrown, GeneratorExit)):
        return None
    return _Forwarded(thrown, *rest)


def _throw_onward(iterator, error):
    try:
        if isinstance(error, GeneratorExit):
            if (close := getattr(iterator, "close", None)) is not None:
                close()
        elif (throw := getattr(iterator, "throw", None)) is not None:
            try:
                return False, throw(*error.args) if type(error) is _Forwarded else throw(error)
            except StopIteration as end:
                return True, end.value
    except BaseException as other:
        return None, other
    return None, error


# The ends of an agent. Each of these is the frame that marks a boundary. That frame travels, so it
# lets go of its variables as it makes the call, by `(name, name := None)[0]`: an argument that the
# agent has dropped must not be captured.


def _launch(module, arguments):
    arguments = _native("agent.from_json")(arguments)
    _native("agent.end_with_json")(module.main(*(arguments, arguments := None)[0]))


def _enclose(function, arguments):
    _native("agent.end")((function, function := None)[0](*(arguments, arguments := None)[0]))


def _spawned(task):
    function, task = _native("agent.unpack")(task)
    _native("agent.end")((function, function := None)[0](*(task, task := None)[0]))


def _uncaught(chain, state, frames):
    # `frames` is not used here: the host reads it from this frame to save the agent's whole state.
    messages = []
    for error in chain:
        try:
            messages.append(str(error))
        except BaseException:
            messages.append("<exception str() failed>")
    _native("agent.fail")(chain, messages, state)


class _Forwarded(BaseException):
    """Carries the arguments of `throw`, unchecked, through `yield from` to the program's own `throw`."""
