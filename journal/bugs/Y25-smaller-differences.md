# Y25. Several smaller things differed from CPython

**How it showed.** `inspect.signature` of a dataclass or a named tuple was `(*args, **kwargs)`, and a named tuple ignored new `__defaults__`. An `__eq__` that a decorator
added made its class unhashable. `dict(x)` skipped the `__getitem__` of a subclass of `OrderedDict`. `JSONDecodeError` could not be copied, `deque.reverse` ended a
running iteration, and `bisect` with `hi=-1` gave 0. Importing a submodule in a function did not rebind its name in the package.

An independent review of the language reported this bug before the round of fixes.

**Cause.** Records share generic methods that take any arguments. The heap inferred `__hash__ = None` from an `__eq__` at each lookup, where CPython sets it once, when
the class is made. The others were omissions in our library.

**Fix.** The generic methods describe their parameters to `inspect`, and a named tuple's `__new__` reads its defaults at each call. `__hash__ = None` is stored when the
class is made. A class that later gets another `__eq__` stores the hash that it has, so that the heap stops comparing its keys natively. The library has the missing
methods. The submodule came right with Y1, and [Y25b](Y25b-failed-imports-and-coding-lines.md) has the other imports.

**Test.** `tests/language/dataclasses/signatures.py`, `class/equality_added_later.py`, `collections/ordered_dict_subclass.py` and `small_differences.py`,
`subclass/private_state.py`, and the case `language:submodule-rebinds`.

**Cost.** `dict` of an `OrderedDict` runs as Python, and is slower.
