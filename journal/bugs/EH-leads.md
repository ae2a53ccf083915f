# Leads from the second tester of the fixes to the language and the connectors

An independent tester (a model) left these. Its machine had a load of 120 to 320, and it had about eight minutes with real nodes.

## What held

- **Calls with deadlines:** two runs of HTTP and SQL calls under kills, pauses, outages of the database and cut commits gave no wrong answer. One rolled from 0.4 and finalized.
- **Blocks:** 2,114 spans of times had no overlap through faults and an upgrade. 54 blocks, most of them of large agents with slow statements on two bindings, each committed once through three kills.
- **Forks:** 150 forks beside threads that kept ending lost and repeated none of 3,120 writes.
- **Certificates:** of 30 on an HTTPS binding, none was taken with a wrong name, an unknown issuer or a past date of its own.

## Seen on real nodes, with no case

- Beside 15 agents whose steps read the time up to 300,000 times, blocks with at most four readings took up to 6.8 s. With `deadline=3`, 14 and 30 timed out in two runs. None did without those steps, or before blocks had times of their own.
- A `ca` that is not marked as an authority's, or has expired, still vouches for what it has signed. curl refuses both.
- A certificate of version 1 is refused if an intermediate has signed it. So is one whose only alternative name is a mail address, or whose second common name is the host's. curl takes them.
- The Python client opens a zip file anew for each file that it reads. A package of 3,000 modules took it over 30 s of CPU.
- `retry --code` refuses a correction of code that has not run, in two programs that call a `lambda` or compiled text from `eval`. Release 0.4 takes it.

## Seen with `waypoint check`

- `json.encoder.py_encode_basestring` still takes no instance in a class. In CPython and in release 0.4 it does.
- `exec` of a text that begins with a string, in a comprehension and with no namespaces, stops for making the local variable `__doc__`. Release 0.4 runs it.
- `isinstance(json.__cached__, str)` is false, where CPython says true and release 0.4 stops. A loop over `dir(string)` that keeps the strings leaves out `__cached__`.
- A member of an enum whose value is `os.fspath` is no member, and `inspect.isbuiltin(os.fspath)` is false. Release 0.4 is the same.
- `del` of a missing global in evaluated code raises `KeyError` for `NameError`. Release 0.4 is the same.
- A `.so` file in a zip file hides a module of its name on a later path, and so does a folder with only another Python's `__init__.*.so`. CPython passes over both, and release 0.4 the second.
- A zip file without entries for its folders gives namespace packages, and `os.path.exists` finds the data beside a zipped module. CPython 3.11 does neither.
- `pkgutil.iter_modules` leaves out a module that has only a `.pyc`.

## Not tried

- The bound on conflicts, which takes at least five minutes.
- The Python client's `results` after a loss, and its choice of nodes beside a frozen region.
- Certificates with only a common name on PostgreSQL.
- Cut links between nodes, and failing disks.
