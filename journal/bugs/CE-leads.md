# Leads on the language, the clock and holds

An independent tester (a model) saw each of these once, or only read it in the code. We compared each with CPython 3.11.

| lead | what became of it |
|---|---|
| `os.fspath` and about 90 other functions take the instance when a class holds them. | Fixed in new programs (`never_binds`). A first fix made them builtins in every way, also in stored programs, one of which then no longer put back its `decimal` context. |
| A lambda in `eval` does not use the `__missing__` of its globals, a function sees a `__builtins__` that was replaced after it was made, and a docstring sets no `__doc__`. | Fixed (`_Scope` in `evaluate.py`). A top level also called a subclass's `__getitem__`, and `global` its `__setitem__`, where CPython does not. |
| `vars` of a library module is sorted, and its `__spec__` counts as callable. | Fixed in new programs, where our module stands for one whose names we know. Its private names still differ, as the reference says. |
| A dataclass's `__init__` has the `co_filename` `dataclasses.py`. | Fixed. |
| `uuid.getnode()` changes after `agent(uuid.getnode)`. | Fixed. An agent's node is now the random number mixed with its handle. |
| `inspect.getmembers(builtins)` | It is `Unsupported`. |
| `eval` ignores a `__builtins__` that is no `dict`, `exec` stores a `global` in the locals, a `__set__` gets a further argument, and the client refuses `labels=None`. | They no longer show. |
| `retry --code` with a depot's name or the SQL in a constant is held again. | That is the rule: the wait has happened, with the old value. The guide now says so. |

The tests are `eval_and_its_namespaces.py` and `builtins_of_the_library.py` in `tests/language/`, and one in `transcripts/tickets.rs`.

**Not tried:** inner agents at full places under faults, a server's cleanup through a failover or a lost place, the wait for earlier letters while a place is down, and agents of release 0.3.
