# Y25d. Five more small differences from CPython (also Y6b and Y20b)

Who found it was not recorded.

| how it showed | the cause | the fix | the test, in `tests/language` |
|---|---|---|---|
| `typing.get_type_hints` of a class was `Unsupported`. | It listed the attributes of `object`. | It skips a class without annotations. | `typing/hints_of_classes.py` |
| `singledispatchmethod` over a class method or a static method was `Unsupported`. | Those have no `__dict__`. | `update_wrapper` copies what CPython's would hold. | `library/wrapping_static_methods.py` |
| `context.traps["Inexact"] = True` was accepted, and trapped nothing. | `flags` and `traps` were plain dicts. | They refuse other keys. | `decimal/keys_of_traps.py` |
| The views of `globals()` were snapshots. | They were views of a copy. | They are live. | `scope/views_of_globals.py` |
| Errors said `'date'` and `'Decimal'` without the module. `ZoneInfo(None)` and `//` of a weak proxy raised the wrong error. | The classes are written in Python here. | Errors name the module of the commonest such classes. | `exception/names_of_c_classes.py` |

Assigning `__defaults__` or `__kwdefaults__` of a dataclass's `__init__` was silently ignored. It was made `Unsupported`, and works since [Y25g](Y25g-defaults-and-views.md).

**What it cost.** Making a decimal context takes a little more fuel. `type` of a view of `globals()` was `Unsupported` until Y25g.
