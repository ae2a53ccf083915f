# Leads on the language, the clock and holds

An independent tester (a model) saw each of these once, or only read it in the code. None has a case.

- **`os.fspath`, `decimal.getcontext` and about 90 other functions take the instance when a class holds them.** In CPython they are builtins, and do not. Most are in `codecs`, `stat`, `os` and `csv`.
  We added them to `is_builtin_in_cpython`, and undid that. The list applies to stored programs too, and `released` showed that one of those then no longer put back its `decimal` context.
- **`eval` and `exec` have three more small differences.** A lambda does not use the `__missing__` of its globals, a function sees a `__builtins__` that was replaced after it was made, and a docstring sets no `__doc__`.
- **`vars` of a library module is sorted,** and its private names count as callable. `inspect.isbuiltin` selects other members of `builtins` than in CPython.
- **Not tried:** inner agents at full places under faults, a server's cleanup through a failover or a lost place, the wait for earlier letters while a place is down, and agents of release 0.3.
