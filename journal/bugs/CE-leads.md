# Leads on the language, the clock and holds

An independent tester (a model) saw each of these once, or only read it in the code. None has a case.

- **`cancel()` on the handle of `main` erases a held child's failure.** The launch reports the child only as `Cancelled`, although its owner never gave the hold up. Seen once.
- **A handle's `cancel()` that arrives between a retry and its step** probably ends the hold with no report, as in CE1. Read only.
- **Steps that read the time thousands of times may slow their place badly.** 6,000 steps, a sixth of which read it 30,000 times, took 96 s. The machine was overloaded.
- **An `.egg-info` that is a file counts as not installed,** so `importlib.metadata.version` raises. A folder's name also wins over its `PKG-INFO`, which gave `1.2_rc1` for `1.2-rc1`.
- **`os.fspath` and `decimal.getcontext` take the instance when a class holds them.** In CPython they are builtins, and do not.
- **`eval` and `exec` have three more small differences.** A lambda does not use the `__missing__` of its globals, a function sees a `__builtins__` that was replaced after it was made, and a docstring sets no `__doc__`.
- **`vars` of a library module is sorted,** and its private names count as callable. `inspect.isbuiltin` selects other members of `builtins` than in CPython.
- **Not tried:** inner agents at full places under faults, a server's cleanup through a failover or a lost place, the wait for earlier letters while a place is down, and agents of release 0.3.
