# CE8. A new program finds no `int` in `vars(builtins)` on a node of release 0.4.

`vars(builtins).get("int", str)("21") * 2` gave `'2121'`. With the command and the node of one release, either one, it gives 42.

**Found by** an independent tester (a model).

**Cause,** from reading the code. `_Globals.get` (`machine/src/interpreter/imports.py`) now asks `_is_from_library` about the module, and the native of release 0.4 does not know modules. The earlier fallback for `builtins` is gone.

**Fix.** The fallback is back, after the new lookup. An older node thus treats every module of the library as its own release did. The lesson is that a native's answer may not change under its old name, since a newer prelude runs on older natives.

**Test.** `newer_commands:new-command-old-node` in `tests/cases/`. It needs the binary of release 0.4, so there is no lower test.

**Cost.** Three lines, until no cluster can have a node of release 0.4.
