# CE8. A new program finds no `int` in `vars(builtins)` on a node of release 0.4.

`vars(builtins).get("int", str)("21") * 2` gave `'2121'`. With the command and the node of one release, either one, it gives 42.

**Found by** an independent tester (a model).

**Cause,** from reading the code. `_Globals.get` (`machine/src/interpreter/imports.py`) now asks `_is_from_library` about the module, and the native of release 0.4 does not know modules. The earlier fallback for `builtins` is gone.

**Test.** `newer_commands:new-command-old-node` in `tests/cases/`. It is open.
