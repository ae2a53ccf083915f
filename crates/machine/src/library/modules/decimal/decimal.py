"""Makes CPython's `_pydecimal` fast, and makes it behave as the C module does that CPython really uses.

The end of `_pydecimal` calls three of these functions with its classes. The natives and shortcuts are in mod.rs.
"""

import _contextvars

_add = _native("decimal.add")
_subtract = _native("decimal.subtract")
_multiply = _native("decimal.multiply")
_divide = _native("decimal.divide")
_divide_int = _native("decimal.divide_int")
_remainder = _native("decimal.remainder")
_copy = _native("decimal.parse")
_compare = _native("decimal.compare")

_EXPONENT_MAX = 10**18 - 1


def _replaces(cls, name=None):
    """Decorates a function that is given a method of `cls`, and returns the method to put in its place."""

    def decorate(make):
        own = name or make.__name__
        method = make(general := getattr(cls, own))
        method.__name__, method.__qualname__, method.__module__, method.__doc__ = own, f"{cls.__name__}.{own}", "decimal", general.__doc__
        setattr(cls, own, staticmethod(method) if own == "__new__" else method)

    return decorate


def _forward(native):
    def make(general):
        def method(self, other, context=None):
            result = native(self, other, context)
            return general(self, other, context) if result is None else result

        return method

    return make


def _reflected(native):
    def make(general):
        def method(self, other, context=None):
            result = native(other, self, context)
            return general(self, other, context) if result is None else result

        return method

    return make


def _comparison(if_equal, if_greater, if_less):
    def make(general):
        outcomes = (if_equal, if_greater, if_less)

        def method(self, other, context=None):
            order = _compare(self, other)
            return general(self, other, context) if order is None else outcomes[order]

        return method

    return make


# The methods of `Decimal` that those of `_Quick` have replaced.
_general = {}


class _Quick:
    """Each of these methods has a shortcut."""

    def __new__(cls, value="0", context=None):
        number = _general["__new__"](cls, value, context)
        packed = _copy(cls, number) if cls is cls._shared__[0] else None
        return number if packed is None else packed

    def quantize(self, exp, rounding=None, context=None):
        return _general["quantize"](self, exp, rounding, context)

    def __round__(self, places=None, /):
        if isinstance(places, int) and not -2**63 <= places < 2**63:
            raise OverflowError("Python int too large to convert to C ssize_t")
        return _general["__round__"](self, places)

    def __str__(self, eng=False, context=None):
        return _general["__str__"](self, eng, context)

    def __format__(self, spec, overrides=None, /):
        if isinstance(overrides, dict):
            _unsupported("a second argument to `Decimal.__format__`")
        if overrides is not None:
            raise TypeError("optional argument must be a dict")
        return _general["__format__"](self, spec)

    def __hash__(self):
        return _general["__hash__"](self)

    def __int__(self):
        return _general["__int__"](self)

    def __float__(self):
        return _general["__float__"](self)

    def __neg__(self, context=None):
        return _general["__neg__"](self, context)

    def __pos__(self, context=None):
        return _general["__pos__"](self, context)

    def __abs__(self, round=True, context=None):
        return _general["__abs__"](self, round, context)

    def __divmod__(self, other, context=None):
        return _general["__divmod__"](self, other, context)

    def __pow__(self, other, modulo=None, context=None):
        return _general["__pow__"](self, other, modulo, context)

    def __repr__(self):
        return "Decimal('" + _to_str(self) + "')"

    def normalize(self, context=None):
        return _general["normalize"](self, context)

    def scaleb(self, other, context=None):
        return _general["scaleb"](self, other, context)

    def to_integral_value(self, rounding=None, context=None):
        return _general["to_integral_value"](self, rounding, context)


_to_str = _Quick.__str__


def accelerate(Decimal, Context, Inexact, Rounded, context_variable):
    Decimal._shared__ = Context._shared__ = (Decimal, Inexact, Rounded, _contextvars._current, context_variable)
    operators = {"add": _add, "sub": _subtract, "mul": _multiply, "truediv": _divide, "floordiv": _divide_int, "mod": _remainder}
    for name, native in operators.items():
        _replaces(Decimal, f"__{name}__")(_forward(native))
        _replaces(Decimal, f"__r{name}__")(_reflected(native))
    _replaces(Decimal, "__eq__")(_comparison(True, False, False))
    _replaces(Decimal, "__ne__")(_comparison(False, True, True))
    _replaces(Decimal, "__lt__")(_comparison(False, False, True))
    _replaces(Decimal, "__le__")(_comparison(True, False, True))
    _replaces(Decimal, "__gt__")(_comparison(False, True, False))
    _replaces(Decimal, "__ge__")(_comparison(True, True, False))

    for name in [name for name, member in _class_table(_Quick).items() if callable(member)]:
        _general[name] = getattr(Decimal, name)
        _replaces(Decimal, name)(lambda _, name=name: getattr(_Quick, name))


def ignore_subclasses(Decimal, Context, plain):
    """The C module works on a number's value, whatever methods its class has overridden. So each method gets a plain copy."""

    def on_plain_value(general):
        parameters = general.__code__.co_varnames[1:general.__code__.co_argcount]
        context_at = parameters.index("context") if "context" in parameters else len(parameters)

        def method(self, /, *args, **keywords):
            context = args[context_at] if len(args) > context_at else keywords.get("context")
            if context is not None and not isinstance(context, Context):
                raise TypeError("optional argument must be a context")
            return general(self if type(self) is Decimal else plain(self), *args, **keywords)

        return method

    # These call no other method, or give the number itself.
    exempt = ("__bool__ __hash__ __reduce__ __copy__ __deepcopy__ conjugate canonical adjusted as_tuple copy_abs copy_negate "
              "is_finite is_infinite is_nan is_qnan is_signed is_snan is_zero").split()
    for name, member in _class_table(Decimal).items():
        if type(member) is type(on_plain_value) and name not in exempt and (name[0] != "_" or name[1] == "_"):
            _replaces(Decimal, name)(on_plain_value)

    @_replaces(Decimal)
    def __hash__(general):
        return lambda self: general(self if Decimal.is_qnan(self) else plain(self))

    Decimal.__ne__ = lambda self, other, context=None: equal if (equal := Decimal.__eq__(self, other)) is NotImplemented else not equal
    Decimal.__reduce__ = lambda self: (type(self), (Decimal.__str__(self),))
    Decimal.__copy__ = Decimal.__deepcopy__ = lambda self, memo=None: self


def _variables():
    return _modules["_contextvars"]._current[0]


def _stamp(name: str, changed: object) -> None:
    """Notes an assignment for `join`, if it is to the current context or to that one's table of this name."""
    current = _variables()._values.get(_modules["_pydecimal"]._current_context_var)
    if current is not None and (changed is current or changed is _slots_of(current).get(name)):
        _variables()._stamps[name] = _era[0]


def stamps(variable: object) -> dict:
    return {key: it for key, it in _variables()._stamps.items() if key is variable or type(key) is str} if _era[0] else {}


def restore_stamps(variable: object, earlier: dict) -> None:
    """For the end of a `localcontext`, and for making the first context. Neither leaves anything of the program's choice."""
    if _era[0]:
        _variables()._stamps.update(dict.fromkeys(stamps(variable), 0) | earlier)


class SignalDict(dict):
    """A context's `flags` or `traps`, which has a truth for each signal and takes no other key."""

    __module__ = "abc"
    __slots__ = ()

    def __init__(self, *_):
        _unsupported("calling the class of a decimal context's flags")

    def __missing__(self, signal):
        if not self:
            _refuse_lent("a decimal context")
        raise KeyError("valid values for signals are: " + ", ".join([it.__name__ for it in self]))

    def __setitem__(self, signal, value):
        # Raising a flag is no assignment, since it hides nothing that another agent has raised.
        if _era[0]:
            _stamp("traps", self)
            value or _stamp("flags", self)
        if signal not in self:
            self.__missing__(signal)
        _plain(self)[signal] = bool(value)

    def __delitem__(self, *_):
        raise ValueError("signal keys cannot be deleted")

    def update(self, other=(), /):
        for signal, value in dict(other).items():
            self[signal] = value

    def __repr__(self):
        return repr(_plain(self)).replace(": ", ":")

    def __reduce__(self):
        raise TypeError("cannot pickle 'SignalDict' object")

    pop = popitem = clear = __delitem__


def _signal_dict(model):
    table = dict.__new__(SignalDict)
    _plain(table).update(_plain(model))
    return table


def imitate_c_module(Decimal, Context, signals, condition_map, rounding_modes, getcontext):
    slots = Context.__c_slots__
    named = {each.__name__: each for each in [*signals, *condition_map]}
    InvalidOperation, DivisionByZero = named["InvalidOperation"], named["DivisionByZero"]

    def listed(names):
        return [named[name] for name in names.split()]

    # The C module records all that an operation signals, and then raises the first of these that is trapped.
    by_priority = listed("InvalidOperation FloatOperation DivisionByZero Overflow Underflow Subnormal Inexact Rounded Clamped")
    as_printed = listed("Clamped InvalidOperation DivisionByZero Inexact FloatOperation Overflow Rounded Subnormal Underflow")

    def raise_if_trapped(context, conditions):
        trapped = [it for it in [*condition_map, *by_priority] if it in conditions and context.traps[condition_map.get(it, it)]]
        if trapped:
            raise condition_map.get(trapped[0], trapped[0])(trapped)

    @_replaces(Context)
    def _raise_error(general):
        def method(self, condition, explanation=None, *args):
            signal = condition_map.get(condition, condition)
            if signal not in self._ignored_flags:
                _plain(self.flags)[signal] = True
                if self._pending is None:
                    raise_if_trapped(self, [condition])
                else:
                    self._pending.append(condition)
            return condition().handle(self, *args)

        return method

    def as_one_operation(context_at):
        """Defers the traps of a method whose parameter at this position is its context."""

        def make(general):
            def method(*args, **keywords):
                context = args[context_at] if len(args) > context_at else keywords.get("context")
                context = getcontext() if context is None else context
                if not isinstance(context, Context):
                    raise TypeError("optional argument must be a context")
                if context._pending is not None:
                    return general(*args, **keywords)
                object.__setattr__(context, "_pending", conditions := [])
                try:
                    result = general(*args, **keywords)
                finally:
                    object.__setattr__(context, "_pending", None)
                if conditions:
                    raise_if_trapped(context, conditions)
                return result

            return method

        return make

    def with_quotient_in_range(general):
        def method(self, other, context=None):
            result, context = general(self, other, context), context or getcontext()
            if type(result) is tuple:
                return result[0]._fix(context), result[1]
            return result if result is NotImplemented else result._fix(context)

        return method

    for name in "__floordiv__", "__divmod__":
        _replaces(Decimal, name)(with_quotient_in_range)

    @_replaces(Context)
    def __new__(general):
        def method(cls, /, *args, **keywords):
            self = general(cls)
            object.__setattr__(self, "_pending", None)
            return self

        return method

    positions = {1: "_fix exp ln log10 sqrt", 2: "__divmod__ next_toward to_integral_exact", 3: "__pow__ quantize"}
    for position, names in positions.items():
        for name in names.split():
            _replaces(Decimal, name)(as_one_operation(position))

    def with_valid_rounding(rounding_at):
        def make(general):
            def method(*args, **keywords):
                rounding = args[rounding_at] if len(args) > rounding_at else keywords.get("rounding")
                if rounding is not None and rounding not in rounding_modes:
                    raise TypeError("valid values for rounding are: " + ", ".join(rounding_modes))
                return general(*args, **keywords)

            return method

        return make

    for name, position in ("quantize", 2), ("to_integral", 1), ("to_integral_value", 1), ("to_integral_exact", 1):
        _replaces(Decimal, name)(with_valid_rounding(position))

    @_replaces(Decimal)
    def __new__(general):
        def unlimited(cls, value, context):
            """This takes any exponent that CPython can read, for its caller then brings the number into range."""
            if isinstance(value, (list, tuple)) and len(value) == 3 and isinstance(value[2], int) and not -2**63 <= value[2] < 2**63:
                raise OverflowError("Python int too large to convert to C ssize_t")
            return general(cls, value, context)

        def method(cls, value, context):
            if not isinstance(context := getcontext() if context is None else context, Context):
                raise TypeError("optional argument must be a context")
            self = unlimited(cls, value, context)
            if self._is_special__ or -2 * _EXPONENT_MAX < self._exp__ <= _EXPONENT_MAX + 1 - len(self._int__):
                return self
            return context._raise_error(InvalidOperation)

        Decimal._unlimited__ = classmethod(unlimited)
        return method

    @_replaces(Decimal)
    def __format__(general):
        def method(self, spec):
            try:
                return general(self, spec)
            except ValueError:
                raise ValueError("invalid format string") from None

        return method

    @_replaces(Context)
    def __setattr__(general):
        def method(self, name, value):
            if _era[0] and name[:1] != "_":
                _stamp(name, self)
            is_valid = name == "prec" and type(value) is int and 0 < value <= _EXPONENT_MAX or name == "rounding" and value in rounding_modes
            if is_valid or name not in slots:
                return object.__setattr__(self, name, value)
            if name in ("prec", "Emin", "Emax", "capitals", "clamp") and isinstance(value, int) and abs(value) > _EXPONENT_MAX:
                raise (ValueError if -2**63 <= value < 2**63 else OverflowError)(f"{name} is out of range")
            general(self, name, value)
            if name in ("flags", "traps"):
                object.__setattr__(self, name, _signal_dict({signal: bool(value[signal]) for signal in by_priority}))

        return method

    def missing_attribute(self, name):
        if name in Context.__c_slots__ and "_ignored_flags" in _slots_of(self) and name not in _slots_of(self):
            _refuse_lent("a decimal context")
        raise AttributeError(f"'decimal.Context' object has no attribute {name!r}")

    Context.__getattr__ = missing_attribute

    @_replaces(Context)
    def _shallow_copy(general):
        def method(self):
            # The copy shares the flags, and what is pending.
            twin = object.__new__(Context)
            _slots_of(twin).update(_slots_of(self))
            return twin

        return method

    @_replaces(Context)
    def copy(general):
        def method(self):
            if len(_slots_of(self)) != len(slots) or type(self) is not Context:
                return general(self)
            own = {**_slots_of(self)}
            own["flags"], own["traps"], own["_pending"] = _signal_dict(self.flags), _signal_dict(self.traps), None
            return _native("records.instance")(Context, own)

        return method

    @_replaces(Context)
    def __repr__(general):
        def method(self):
            flags, traps = [", ".join([it.__name__ for it in as_printed if table[it]]) for table in (self.flags, self.traps)]
            return f"{general(self).partition(', flags=')[0]}, flags=[{flags}], traps=[{traps}])"

        return method

    for name in "flags", "traps":
        _replaces(Context, f"clear_{name}")(_clearing(name))


def _clearing(name):
    def make(general):
        def method(self):
            table = getattr(self, name)
            _era[0] and _stamp(name, self)
            _plain(table).update(dict.fromkeys(table, False))

        return method

    return make
