"""The parts of the interpreter that call the program, and so are written in its language."""

# Every build changes some of these, and the heap is quickest if what has changed comes first.
_modules = {}  # This is `sys.modules`.
_absent_modules = set()  # The names that the build looked for and did not find.
_failed_modules = set()
_run_already = set()  # The modules whose top levels have run early, and which have yet to be imported.
_imported_early = {}  # Its keys are modules that are not among their packages' globals.
_half_imported = {}  # Its keys are modules whose top levels left with an inner agent.
_finished_modules = set()  # During an early import, the names that had been imported before it.
_installed_modules = {}  # What was installed in some packages, or under "" in none. Under "/" is what lies beside the main file.
_classes = []  # Every class that has been made, for `__subclasses__`.
_made_late = {}  # It keeps alive what the top levels of late modules have named.
_twins = {}  # For each late module that made much data in its rehearsal, that data.
_property_docs = {}
_collector = {"runs": 0, "spared": [], "owes_a_generator": False, "is_running": False, "is_enabled": True}  # What `gc.collect` has done, and would have to do.
_awaited = {}  # By the id of an object, the boxes of those weak references to it that have callbacks.
_at_exit = []  # What `atexit` has registered.
_sorting = None  # While `list.sort` calls the program: the list, this value from before, and whether the list has been emptied.
_has_lost_a_payload = False  # Whether a NaN with a payload has been unpacked. A float keeps none.
_LOST_PAYLOAD = (_EXHAUSTED,)  # A parcel ends with a copy of this if it has a NaN that may have lost one.
_finders = []  # This is `sys.meta_path`.
_Cancelled = _native("Cancelled")  # A host raises it only in a program that has this name.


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


def _in_place_within(instance, name, other):
    result = _special(_plain(instance), name)(other)
    return result if result is NotImplemented else instance


# Attributes


def _compute_or_getattr(instance, name, function, /, *arguments):
    try:
        return function(*arguments)
    except AttributeError:
        pass
    return _special(instance, "__getattr__")(name)


def _get_method(function, instance, owner=None, /):
    return function if instance is None else _method(function, instance)


def _getattr(value, name):
    return getattr(value, name)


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


def _property_doc(value):
    return _property_docs.get(id(value), None if value.fget is None else getattr(value.fget, "__doc__", None))


def vars(*value):
    if not value:
        return _local_names()
    if len(value) > 1 or (found := getattr(value[0], "__dict__", _EXHAUSTED)) is _EXHAUSTED:
        raise TypeError("vars() takes one argument, which must have a __dict__")
    return found


def dir(*value):
    if not value:
        return sorted(_local_names())
    if len(value) > 1:
        raise TypeError("dir() takes one argument")
    [value] = value
    if _native("records.defines")(value, "__dir__"):
        return sorted(_special(value, "__dir__")())
    return _default_dir(value)


def _default_dir(value):
    if _class_of(value) is _class_of(_main_module()):
        listing = _module_global(value, "__dir__")
        return sorted(_listed_names(value) if listing is _EXHAUSTED else listing())
    if type(value).__name__ in ("method", "super"):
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
        if each.__module__ != "builtins":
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


def _leaving_generator(error):
    """What becomes of an exception that leaves a generator expression for which the compiler has made no generator."""
    if _inherits(_class_of(error), StopIteration):
        cause, error = error, RuntimeError("generator raised StopIteration")
        error.__context__ = error.__cause__ = cause
    return error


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


# The programs of earlier releases lack this. See `agent/unmarked.rs`.
_MARKS_EVERY_CLEANUP = True


# The ends of an agent. Each of these is the frame that marks a boundary. That frame travels, so it
# lets go of its variables as it makes the call, by `(name, name := None)[0]`: an argument that the
# agent has dropped must not be captured. The machine keeps the agent's loans in its variable `book`.


def _launch(module, arguments, book=None):
    arguments = _native("agent.from_json")(arguments)
    result = module.main(*(arguments, arguments := None)[0])
    finish = _native("agent.to_json") if _has_finalizers(True) else _native("agent.end_with_json")
    try:
        text = finish(result)
    except TypeError:
        text = None
    if text is None:
        text = finish(_json_data(result, _result_part))
    _run_finalizers(True)
    _native("agent.end_with_text")(text)


def _enclose(function, arguments, book=None):
    result = (function, function := None)[0](*(arguments, arguments := None)[0])
    _end_child(_modules["waypoint"]._parting(book, result) if book else result)


def _spawned(task, book=None):
    function, task = _native("agent.unpack")(task)
    if "_random" in _modules:
        _modules["_random"].after_fork()
    result = (function, function := None)[0](*(task, task := None)[0])
    _end_child(result)


def _end_child(result):
    if _has_finalizers(False):
        parcel = _native("agent.pack")(result)
        _run_finalizers(False)
        _native("agent.end_with_parcel")(parcel)
    _native("agent.end")(result)


def _has_finalizers(is_main):
    """Whether any are left for the end of this agent. One that has never hopped leaves its own to its caller."""
    if not _awaited or _is_building():
        return is_main and bool(_at_exit) and not _is_building()
    _check_callbacks()
    *callers, ending = _native("agent.handles")()
    if callers:
        return _modules["_weakref"].bequeath(ending, callers[-1])
    return bool(_modules["_weakref"].finalizers_left(is_main) or is_main and _at_exit)


def _run_finalizers(is_main):
    while is_main and _at_exit:
        try:
            _apply(*_at_exit.pop())
        except BaseException:
            pass
    while left := "_weakref" in _modules and _modules["_weakref"].finalizers_left(is_main):
        for each in reversed(left):
            try:
                each()
            except BaseException:
                pass


def _uncaught(chain, state, frames, book, is_main):
    # `frames` is not used here: the host reads it from this frame to save the agent's whole state.
    if not chain:
        # The exception has been dropped: see `after_failure.rs`.
        _collect_cycles(True)
    _check_dropped_generators()
    messages, parting = [], None
    for error in chain:
        try:
            messages.append(str(error))
        except BaseException:
            messages.append("<exception str() failed>")
    try:
        if book and None in book:
            parting = _modules["waypoint"]._parting(book, None) or _modules["waypoint"]._NOTHING_CHANGED
        if _has_finalizers(is_main):
            _run_finalizers(is_main)
    except BaseException:
        # The stack may be too deep for another call.
        pass
    _native("agent.fail")(chain, messages, state, parting)


