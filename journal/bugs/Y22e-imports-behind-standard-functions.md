# Y22e. A standard function failed if another that it calls had an import of its own

**How it showed.** `statistics.mode` in an agent stopped with `Unsupported`, because `heapq` had not shipped. A review of the language found it.

**The cause.** The build follows an import in a standard function only if the program mentions that function's name. `mode` calls `Counter.most_common`, which imports `heapq`.

**The fix.** We listed the standard functions that have an import, with their callers, and tried those that need no host. `REACHED_INDIRECTLY` in `crates/compiler/src/build.rs` names the ones that programs reach.
That also mends `random.Random` with a string as its seed, `argparse`, `gettext`, `functools.singledispatchmethod`, `\N{...}` in a pattern, a URL whose host is not ASCII, a cookie's expiry, and formatting an IP address.
We did not follow every call by its name, because `logging.getLogger` would then bring in `pickle`.

A review of the fix found three that the list lacked, and we added them: `codecs` for `ElementTree.tostring`, `functools` for `copy.deepcopy(int | None)`, and `gzip` for `tarfile`.
An archive can now be written with `w:gz`. Reading one with `r` still stops with `Unsupported`, because `tarfile` then tries `bz2`, and so does reading a gzipped one, which needs `max_length`.

**The tests.** `what_one_standard_function_imports_for_another_ships` and `gzip_ships_with_tarfile` in `crates/compiler/tests/build.rs`.

**What it cost.** A program that uses `re` or `urllib.parse` also ships `unicodedata`, which has 2 KB of source. One that mentions `Random` ships `hashlib`, and one that uses `ipaddress` ships `re`.
One that mentions `deepcopy` ships `functools` and `operator`, and one that uses `tarfile` ships `gzip`.
The list must be reviewed when the bundled library is upgraded.
