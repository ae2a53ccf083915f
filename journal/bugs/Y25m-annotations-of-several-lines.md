# Y25m. A `ClassVar` whose postponed annotation spanned lines became a field of its dataclass.

**How it showed.** A review of [Y25k's fix](Y25k-annotations-and-lines.md) found it. After `from __future__ import annotations`, a dataclass had
`LIMIT: ClassVar[Annotated[int, {...}]]` with the dict on several lines. A positional argument then silently went to `LIMIT`, and not to the first field.

**The cause.** Y25k's fix put brackets around the whole text of an annotation that spans lines. `dataclasses` knows `ClassVar` and `InitVar` by how that text begins.

**The fix.** Only the part that spans lines is bracketed. The same review saw that `(1).real` became `1.real`, which cannot be parsed. It is now `1 .real`, as in CPython.

**The test** is `tests/language/standard/annotations_of_several_lines.py`.

**What it cost.** Nothing.
