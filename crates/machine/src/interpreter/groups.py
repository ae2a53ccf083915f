

# Groups of exceptions, and what the compiler calls for `except*`.


class BaseExceptionGroup(BaseException):
    __module__ = "builtins"
    __c_slots__ = ("_message__", "_exceptions__")

    def __new__(cls, /, *args: object, **keywords: object) -> "BaseExceptionGroup":
        if len(args) != 2:
            raise TypeError(f"BaseExceptionGroup.__new__() takes exactly 2 arguments ({len(args)} given)")
        message, members = args
        if not isinstance(message, str):
            kind = "None" if message is None else type(message).__name__
            raise TypeError(f"BaseExceptionGroup.__new__() argument 1 must be str, not {kind}")
        if isinstance(members, dict) or _special(members, "__getitem__") is None:
            raise TypeError("second argument (exceptions) must be a sequence")
        if not (members := tuple(members)):
            raise ValueError("second argument (exceptions) must be a non-empty sequence")
        for index, member in enumerate(members):
            if not _descends(member, BaseException):
                raise ValueError(f"Item {index} of second argument (exceptions) is not an exception")
        if all([_descends(member, Exception) for member in members]):
            cls = ExceptionGroup if cls is BaseExceptionGroup else cls
        elif _inherits(cls, Exception):
            raise TypeError("Cannot nest BaseExceptions in " + ("an ExceptionGroup" if cls is ExceptionGroup else repr(cls.__name__)))
        self = BaseException.__new__(cls, *args)
        _slots_of(self).update(_message__=message, _exceptions__=members)
        return self

    message = property(lambda self: self._message__)
    exceptions = property(lambda self: self._exceptions__)

    def __class_getitem__(cls, key: object) -> object:
        return _generic_alias(cls, key)

    def __str__(self) -> str:
        count = len(self._exceptions__)
        return f"{_str_text(self._message__)} ({count} sub-exception{'s' * (count > 1)})"

    def derive(self, members: object, /) -> "BaseExceptionGroup":
        return BaseExceptionGroup(self._message__, members)

    def split(self, condition: object, /) -> tuple:
        return _split_group(self, _group_test(condition), True)

    def subgroup(self, condition: object, /) -> "BaseExceptionGroup | None":
        return _split_group(self, _group_test(condition), False)[0]


class ExceptionGroup(BaseExceptionGroup, Exception):
    __module__ = "builtins"


def _descends(value: object, classes: object) -> bool:
    """As a handler decides it: by inheritance alone."""
    return any([_inherits(_class_of(value), each) for each in (classes if isinstance(classes, tuple) else (classes,))])


def _are_exception_classes(classes: object) -> bool:
    return all([_descends(each, type) and _inherits(each, BaseException) for each in (classes if isinstance(classes, tuple) else (classes,))])


def _group_test(condition: object) -> object:
    if _class_of(condition) is _class_of(_group_test):
        return condition
    if not _are_exception_classes(condition):
        raise TypeError("expected a function, exception type or tuple of exception types")
    return lambda error: _descends(error, condition)


def _split_group(error: BaseException, test: object, wants_rest: bool) -> tuple:
    if test(error):
        return error, None
    if not _descends(error, BaseExceptionGroup):
        return None, error if wants_rest else None
    parts = [_split_group(member, test, wants_rest) for member in error._exceptions__]
    return tuple([_part_of_group(error, [part[side] for part in parts if part[side] is not None]) for side in (0, 1)])


def _part_of_group(group: BaseExceptionGroup, members: list) -> "BaseExceptionGroup | None":
    if not members:
        return None
    part = group.derive(members)
    if not _descends(part, BaseExceptionGroup):
        raise TypeError("derive must return an instance of BaseExceptionGroup")
    if group.__traceback__ is not None:
        part.__traceback__ = group.__traceback__
    part.__context__, part.__cause__ = group.__context__, group.__cause__
    notes = getattr(group, "__notes__", None)
    if not isinstance(notes, dict) and _special(notes, "__getitem__") is not None:
        part.__notes__ = list(notes)
    return part


def _leaves_of_group(error: BaseException) -> list:
    if not _descends(error, BaseExceptionGroup):
        return [error]
    return [leaf for member in error._exceptions__ for leaf in _leaves_of_group(member)]


def _history_of(error: BaseException) -> tuple:
    """It is the same for a group and for a part of it that a bare `raise` has raised again."""
    frames, traceback = 0, error.__traceback__
    while traceback is not None:
        frames, traceback = frames + 1, traceback.tb_next
    return frames, id(error.__cause__), id(error.__context__)


def _match_group(outcomes: list, classes: object) -> "BaseExceptionGroup | None":
    """The part for one clause. `outcomes` has what is still unhandled, and then what the clauses have raised."""
    if not _are_exception_classes(classes):
        raise TypeError("catching classes that do not inherit from BaseException is not allowed")
    if any([_inherits(each, BaseExceptionGroup) for each in (classes if isinstance(classes, tuple) else (classes,))]):
        raise TypeError("catching ExceptionGroups with except* is not allowed. Use except instead.")
    error, part = outcomes[0], None
    if _descends(error, classes):
        part, outcomes[0] = error if _descends(error, BaseExceptionGroup) else BaseExceptionGroup("", (error,)), None
    elif _descends(error, BaseExceptionGroup):
        part, outcomes[0] = error.split(classes)
    return part


def _left_of_group(caught: BaseException, outcomes: list) -> "BaseException | None":
    """What leaves the statement after its last clause."""
    left = [each for each in outcomes[1:] + outcomes[:1] if each is not None]
    if not _descends(caught, BaseExceptionGroup):
        return left[0] if left else None
    history, raised, kept = _history_of(caught), [], set()
    for each in left:
        if _history_of(each) == history:
            kept.update(map(id, _leaves_of_group(each)))
        else:
            raised.append(each)
    if (rest := _split_group(caught, lambda error: id(error) in kept, False)[0]) is not None:
        raised.append(rest)
    return BaseExceptionGroup("", raised) if len(raised) > 1 else raised[0] if raised else None
