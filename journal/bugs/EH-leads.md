# Leads from the second tester of the fixes to the language and the connectors

An independent tester (a model) left these.

## Seen with `waypoint check`

- `json.encoder.py_encode_basestring` still takes no instance in a class. In CPython and in release 0.4 it does.
- `exec` of a text that begins with a string, in a comprehension and with no namespaces, stops for making the local variable `__doc__`. Release 0.4 runs it.
- `isinstance(json.__cached__, str)` is false, where CPython says true and release 0.4 stops. A loop over `dir(string)` that keeps the strings leaves out `__cached__`.
- A member of an enum whose value is `os.fspath` is no member, and `inspect.isbuiltin(os.fspath)` is false. Release 0.4 is the same.
- `del` of a missing global in evaluated code raises `KeyError` for `NameError`. Release 0.4 is the same.
- A `.so` file in a zip file hides a module of its name on a later path, and so does a folder with only another Python's `__init__.*.so`. CPython passes over both, and release 0.4 the second.
- A zip file without entries for its folders gives namespace packages, and `os.path.exists` finds the data beside a zipped module. CPython 3.11 does neither.
- `pkgutil.iter_modules` leaves out a module that has only a `.pyc`.

## From reading

- A block that reads the time over 100,000 times counts as polling (`wanted_width_micros`), so it may write times that another block writes too.
- A block that reads the time over 64 times always runs twice, since `widen_for_block` keeps no guess for it. Its deadline must cover both runs.
- The fix of EE7 asks whether the database is busy at one place. A row that many quiet places share may still take one transaction for each commit of a place.
- In the Python client, a thread of a C library drops its `_Farewell` after each callback, and lives on. A fork may then wait 30 s for it.
