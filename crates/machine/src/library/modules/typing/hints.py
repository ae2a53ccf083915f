"""`typing`: this file and classes.py, joined. Hints are made by aliases and by the annotations in a class body."""

import collections.abc as _abc
from _records import namedtuple as _namedtuple

_calling_module = _native("records.calling_module")

TYPE_CHECKING = False
Text = str


class _Hint:
    def __or__(self, other):
        return Union[self, other]

    def __ror__(self, other):
        return Union[other, self]

    def __instancecheck__(self, value):
        raise TypeError(f"{self!r} cannot be used with isinstance()")

    def __subclasscheck__(self, cls):
        raise TypeError(f"{self!r} cannot be used with issubclass()")


class _Form(_Hint):
    """A name such as `List` or `Optional`. `origin` is what it stands for, if anything."""

    def __init__(self, name, origin=None, count=None):
        self.__name__ = self._name = name
        self._origin = origin
        self._count = count

    def __repr__(self):
        return f"typing.{self._name}"

    def __getitem__(self, key):
        arguments = _arguments(key)
        if self._count == 0 or self._count not in (None, len(arguments)):
            raise TypeError(f"{self!r} cannot take {len(arguments)} arguments")
        return _Alias(self, arguments)

    def __call__(self, /, *args, **kwargs):
        if self._origin is _OF_COLLECTIONS:
            _unsupported(f"calling {self!r}")
        if self._origin is type:
            return type(*args, **kwargs)
        raise TypeError(f"Cannot instantiate {self!r}")

    def _class(self):
        if self._origin is _OF_COLLECTIONS:
            _unsupported(f"using {self!r} as a class")
        if self._origin is None:
            raise TypeError(f"{self!r} is not a class")
        return self._origin

    def __instancecheck__(self, value):
        return isinstance(value, self._class())

    def __subclasscheck__(self, cls):
        return issubclass(cls, self._class())

    def __mro_entries__(self, bases):
        return _generic_alias(self._class(), ()).__mro_entries__(bases)


class _Alias(_Hint):
    """A form, or a generic class, with its arguments."""

    __hash_fields__ = ("_form", "_key")

    def __init__(self, form, arguments):
        self._form = form
        self.__args__ = arguments
        if form is Literal:
            self._key = _unordered([(type(each), each) for each in arguments])
        else:
            self._key = _unordered(arguments) if form is Union else arguments

    @property
    def __origin__(self):
        form = self._form
        if form is Annotated:
            return self.__args__[0]
        return form._class() if isinstance(form, _Form) and form._origin is not None else form

    def __repr__(self):
        form, arguments = self._form, self.__args__
        texts = [repr(each) if form is Literal else _type_text(each) for each in arguments]
        if form is Union and len(texts) == 2 and type(None) in arguments:
            return f"typing.Optional[{texts[1 - arguments.index(type(None))]}]"
        if form is Callable and arguments[0] is not ... and not isinstance(arguments[0], ParamSpec):
            texts = [f"[{', '.join(texts[:-1])}]", texts[-1]]
        return f"{_type_text(form)}[{', '.join(texts) or '()'}]"

    def __eq__(self, other):
        if self._form is Union and type(other) is _UnionType:
            return self._key == other._members
        return self._form is other._form and self._key == other._key if type(other) is _Alias else NotImplemented

    def __getitem__(self, key):
        variables, arguments = list(dict.fromkeys(_variables(self))), _arguments(key)
        if len(variables) != len(arguments):
            raise TypeError(f"{self!r} takes {len(variables)} arguments")
        return _substitute(self, dict(zip(variables, arguments)))

    def __getattr__(self, name):
        if name.startswith("__"):
            if name in ("__name__", "__parameters__", "__metadata__"):
                _unsupported(f"{name} of a type hint")
            raise AttributeError(name)
        return getattr(self._form, name)

    def __call__(self, /, *args, **kwargs):
        return self._form(*args, **kwargs)

    def __instancecheck__(self, value):
        return isinstance(value, self.__args__) if self._form is Union else super().__instancecheck__(value)

    def __subclasscheck__(self, cls):
        return issubclass(cls, self.__args__) if self._form is Union else super().__subclasscheck__(cls)

    def __mro_entries__(self, bases):
        # `Generic[T]` is left out where another base brings it in.
        later = bases[[each is self for each in bases].index(True) + 1:]
        if self._form is Generic and (Protocol in bases or any([isinstance(each, _Alias) for each in later])):
            return ()
        return (self._form,) if isinstance(self._form, type) else self._form.__mro_entries__(bases)


def _unordered(members):
    try:
        return frozenset(members)
    except TypeError:
        return tuple(members)


def _hint(value, module=None):
    if value is None:
        return type(None)
    return ForwardRef(value, module=module) if isinstance(value, str) else value


def _arguments(key):
    return tuple(map(_hint, key)) if isinstance(key, tuple) else (_hint(key),)


def _variables(hint):
    if isinstance(hint, (_Alias, _GenericAlias, _UnionType)):
        return [variable for argument in hint.__args__ for variable in _variables(argument)]
    return [hint] if isinstance(hint, TypeVar) else []


def _substitute(hint, values):
    if not _variables(hint):
        return hint
    if isinstance(hint, TypeVar):
        return values[hint]
    if not isinstance(hint, _Alias):
        _unsupported("subscripting a generic alias")
    arguments = tuple([_substitute(argument, values) for argument in hint.__args__])
    return Union[arguments] if hint._form is Union else _Alias(hint._form, arguments)


class _UnionForm(_Form):
    def __getitem__(self, key):
        members = []
        for each in _arguments(key):
            is_union = type(each) is _UnionType or type(each) is _Alias and each._form is Union
            for member in each.__args__ if is_union else (each,):
                if member not in members:
                    members.append(member)
        if not members:
            raise TypeError("Cannot take a Union of no types.")
        return members[0] if len(members) == 1 else _Alias(Union, tuple(members))


class _OptionalForm(_Form):
    def __getitem__(self, key):
        if isinstance(key, tuple):
            raise TypeError("typing.Optional requires a single type")
        return Union[key, None]


class _LiteralForm(_Form):
    def __getitem__(self, key):
        values = []
        for each in key if isinstance(key, tuple) else (key,):
            for value in each.__args__ if type(each) is _Alias and each._form is Literal else (each,):
                if not any(type(value) is type(earlier) and value == earlier for earlier in values):
                    values.append(value)
        return _Alias(Literal, tuple(values))


class _AnnotatedForm(_Form):
    def __getitem__(self, key):
        if not isinstance(key, tuple) or len(key) < 2:
            raise TypeError("Annotated[...] should be used with at least two arguments")
        return _Alias(Annotated, (_hint(key[0]), *key[1:]))

    def __call__(self, /, *args, **kwargs):
        _unsupported("calling an Annotated type")


class _CallableForm(_Form):
    def __getitem__(self, key):
        if not isinstance(key, tuple) or len(key) != 2:
            raise TypeError("Callable must be used as Callable[[arg, ...], result].")
        parameters, result = key
        return _Alias(Callable, _arguments((*parameters, result) if isinstance(parameters, list) else key))


class ForwardRef(_Hint):
    __hash_fields__ = ("__forward_arg__", "__forward_module__")

    def __init__(self, arg, *, module=None):
        self.__forward_arg__ = arg
        self.__forward_module__ = module

    def __eq__(self, other):
        if not isinstance(other, ForwardRef):
            return NotImplemented
        return self.__forward_arg__ == other.__forward_arg__ and self.__forward_module__ == other.__forward_module__

    def __repr__(self):
        module = "" if self.__forward_module__ is None else f", module={self.__forward_module__!r}"
        return f"ForwardRef({self.__forward_arg__!r}{module})"


class TypeVar(_Hint):
    def __init__(self, name, *constraints, bound=None, covariant=False, contravariant=False):
        if covariant and contravariant:
            raise ValueError("Bivariant types are not supported.")
        if len(constraints) == 1 or constraints and bound is not None:
            raise TypeError("A TypeVar takes either a bound or at least two constraints")
        self.__name__ = name
        self.__constraints__ = _arguments(constraints)
        self.__bound__ = None if bound is None else _hint(bound)
        self.__covariant__ = bool(covariant)
        self.__contravariant__ = bool(contravariant)

    def __repr__(self):
        return ("+" if self.__covariant__ else "-" if self.__contravariant__ else "~") + self.__name__


class ParamSpec(TypeVar):
    pass


class NewType(_Hint):
    def __init__(self, name, tp):
        self.__name__ = self.__qualname__ = name
        self.__supertype__ = tp
        self.__module__ = _calling_module()

    def __call__(self, value, /):
        return value

    def __repr__(self):
        return f"{self.__module__}.{self.__qualname__}"


_OF_COLLECTIONS = object()

Union = _UnionForm("Union")
Optional = _OptionalForm("Optional")
Literal = _LiteralForm("Literal")
Annotated = _AnnotatedForm("Annotated")
Callable = _CallableForm("Callable", _abc.Callable)
Any, NoReturn, Never, Self, LiteralString, TypeAlias = [
    _Form(name, count=0) for name in ("Any", "NoReturn", "Never", "Self", "LiteralString", "TypeAlias")]
ClassVar, Final, TypeGuard, Required, NotRequired = [
    _Form(name, count=1) for name in ("ClassVar", "Final", "TypeGuard", "Required", "NotRequired")]
Concatenate = _Form("Concatenate")
List = _Form("List", list, 1)
Dict = _Form("Dict", dict, 2)
Set = _Form("Set", set, 1)
FrozenSet = _Form("FrozenSet", frozenset, 1)
Tuple = _Form("Tuple", tuple)
Type = _Form("Type", type, 1)
Deque, Counter, ContextManager, IO, Pattern, Match = [
    _Form(name, _OF_COLLECTIONS, 1) for name in ("Deque", "Counter", "ContextManager", "IO", "Pattern", "Match")]
DefaultDict, OrderedDict, ChainMap = [
    _Form(name, _OF_COLLECTIONS, 2) for name in ("DefaultDict", "OrderedDict", "ChainMap")]
Hashable, Sized, ByteString = [_Form(it.__name__, it, 0) for it in (_abc.Hashable, _abc.Sized, _abc.ByteString)]
Iterable, Iterator, Reversible, Container, Collection, Sequence, MutableSequence, MutableSet = [
    _Form(it.__name__, it, 1) for it in (_abc.Iterable, _abc.Iterator, _abc.Reversible, _abc.Container,
                                         _abc.Collection, _abc.Sequence, _abc.MutableSequence, _abc.MutableSet)]
KeysView, ValuesView, MappingView, Awaitable = [
    _Form(it.__name__, it, 1) for it in (_abc.KeysView, _abc.ValuesView, _abc.MappingView, _abc.Awaitable)]
Mapping, MutableMapping, ItemsView = [
    _Form(it.__name__, it, 2) for it in (_abc.Mapping, _abc.MutableMapping, _abc.ItemsView)]
AbstractSet = _Form("AbstractSet", _abc.Set, 1)
Generator = _Form("Generator", _abc.Generator, 3)
AnyStr = TypeVar("AnyStr", bytes, str)
