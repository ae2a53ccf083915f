# Y14d. Four small differences from CPython were silent

Who found it was not recorded.

| how it showed | the cause | the fix | the test, in `tests/language` |
|---|---|---|---|
| A slot that a subclass declared again shared its base's value. | Slots were stored by name. | The hidden slot has a key of its own. | `class/slot_declared_again.py` |
| `count *= deque(...)` was accepted for a subclass of `int`. | The rule knew only the built-in sequences. | It covers `deque` and `array`. | `collections/repeating_the_right_side.py` |
| A loop over an `OrderedDict` did not notice `move_to_end`, and did notice a change after its last key. | It used a dict's iterator. | It has its own, and counts its changes. | `collections/ordered_changes_in_a_loop.py` |
| Decimal contexts, context variables, `struct_time` and the wrappers of `io` showed their state in a `__dict__`. | They are written in Python, and had no slots. | They have slots. | `class/state_of_more_c_classes.py` |

**What it cost.** Looping over an `OrderedDict` and deleting from one now run Python code, and so take more time and fuel.
