# 150. The interface beneath stored programs only grows

## The problem

A program carries its own prelude, library and bytecode, but it calls the machine by opcodes, natives' names and classes' positions.
One saved agent guarded that interface, and a switch saved it afresh whenever the test failed. So no test said that an agent which a
release had stored would still run.

## Options

- **Keep an old interpreter beside the new one.** That is about 45,000 lines for each release. It was not built.
- **Compare lists of names.** This is cheap, and names the thing that went. It cannot see that a native has come to mean something else.
- **Run what the release saved.** This sees meaning, but only on the paths that the programs take.

We took the last two together. `crates/conformance/released/f37bc3b1/` has the 484 programs of `tests/language` after half of their
instructions, and the 33 of `tests/agents` after half of their turns, with their mail and tables. The unchanged machine of that commit
saved them. Each is finished from there, and also run from its start, as a queued launch would be. With each module stored once they
take 1.3 MB, and the tests take about a second.

A third test lists the prelude's globals that Rust names. One that a release lacks fails the test until it is declared optional.

## What it found

The first change to the machine after this, the rewrite of binary operators (152), changed the text of a `TypeError` that a stored
program prints. The test caught that.
