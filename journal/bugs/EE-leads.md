# Leads from the tester of the fixes to the language and the connectors

An independent tester (a model) left these. Its machine had a load of 75 to 400.

## What held

- **Calls with deadlines:** four runs of HTTP and SQL calls under kills, pauses, outages of the database and cut commits gave no wrong answer. One rolled from 0.4 and finalized. No link between nodes was cut, and no disk failed.
- **Floats:** about 250 statements differ from release 0.4 only where the float itself is stored or cast as a `numeric`.
- **The times of blocks:** 32,000 spans of blocks and steps had no overlap through faults, clocks a second apart, and an upgrade. That was before blocks began to wait for times that others have taken.
- **Held callers:** 600 nestings of `agent` were given up or cancelled through a handle, both as launched and after an upgrade from 0.4. No caller went on, apart from the first lead below.

## Mended since

Release 0.4 had both right.

- **A namespace whose `__builtins__` was set again before each `exec` stopped at a nested `lambda`.** Such a function shares its maker's builtins, so making it was refused. Now only a name that differs between the two is. `tests/language/builtins/eval_and_its_namespaces.py` has it.
- **`json.encoder.py_encode_basestring` took no instance.** It was one function with `encode_basestring`, which CPython writes in C. They are now two. `tests/language/class/builtins_of_the_library.py` has it.

## Seen, with no case

- A child catches its handle's `Cancelled`, and in the same step calls an inner agent that fails. When the owner gives up, the step runs again with one `Cancelled` for both, which the child catches, so it books its half. The reference can be read either way.
- A correction that adds an unused top-level `ZoneInfo(...)` or `urlparse(...)` is refused, as is one in a file of another name if the program has `singledispatch`. Release 0.4 takes them.
- With imports from zip files, `importlib.metadata.version` of a zipped package is `Unsupported`. A `.pyc` of another Python is too, where CPython raises `ImportError`.
- `uuid.getnode()` ignores a top level's `uuid._node = 5`, as in release 0.4.
- `$1::numeric` is still rounded if `group by` or `order by` repeats its expression.

## From reading only

- `forks.py` takes a thread for ending when Python drops its locals. A C library's thread that calls back into Python loses them after each call and lives on, so a fork may then wait 30 s.
- A read-only foreign server that could have no effect is trusted for ten seconds, so a view that is changed meanwhile is missed.
- While other steps keep taking times that are far ahead, a block that reads the time may get no ticket again and again.
- A block's replay claims as many new times as the block has read, although it shows only the receipt's ([decision 1260](../decisions/1260-a-second-reading-of-changed-tests.md)).

## Not tried

Certificates with only a common name, renamed transactions behind a pooler, the bound on conflicts, lone calls under overload, PostgreSQL 13 and 14, and the Python client.
