# Y5. Dataclasses that differed were one key, if a field was a property or a descriptor

**How it showed.** Totals by a hashable dataclass whose field is behind a property came out as `[7]`, where CPython has `[2, 5]`.

An independent review of the language reported this bug before the round of fixes.

**Cause.** The heap hashes and compares such a key by its fields without calling the program. For a field that was not in the instance it took the class's attribute,
which was the descriptor, and so the same for every instance.

**Fix.** The heap reads a field itself only if the instance holds it and no descriptor has a say (`Heap::is_plain_field`, which the natives for dataclasses now share).
Any other key goes through its `__hash__` and `__eq__`.

**Test.** `tests/language/dataclasses/key_with_*.py`. `tests/oracle/objects.py` makes random programs of this kind, and 300 of them gave CPython's output.

**Cost.** Such keys are looked up in Python, which is slower.
