# Y25b. More small differences, in dates, slots, dataclasses and subclasses (also Y19b and Y21b)

**How it showed.** Some 200 probes were compared with CPython, and with the release before these fixes. Two had worked in that release: `strftime(format=...)` and `fromtimestamp(timestamp=...)` raised `TypeError`,
and `copy` lost a program's slot with a name like `_a__`. The others had always differed:

- A dataclass's `__init__` had no annotations or defaults, and its code named `args` and `kwargs`.
- `copy` and `|` ignored the order of a subclass of `dict`. The methods of `BytesIO`, and the arithmetic and hash of dates, called a subclass's overrides.
- A `mappingproxy`, a union and a `ZoneInfo` had a `__dict__`. Some errors of dates, of `Decimal` and of calls had other words.
- A damaged pickle raised `KeyError` or `struct.error`, `inspect.getattr_static` raised `AttributeError`, and `unicodedata.lookup` took a Hangul syllable's name in lower case.
- `globals()` listed a name early if an earlier function mentioned it.

Who found it was not recorded.

**The cause.** The Python versions of these classes stand for CPython's C ones, and 3.11's `datetime.py` differs from its C module in more ways than the later one that was bundled before.

**The fix.** Each has a hunk in the module's patch, or a few lines in the library.

**The tests.** `tests/language/subclass/what_c_classes_ignore.py`, `standard/damaged_pickles.py` and `scope/order_of_globals.py`, and the subclasses of containers in `oracle::objects`.

**What it cost.** Nothing that was measured.
