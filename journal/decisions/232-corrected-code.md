# Giving a held agent corrected code

## The problem

A held agent's state refers to its program by number: routines, ops, slots and frozen objects. One changed line renumbers them all.

## Finding the place in the new code

| option | why not |
|---|---|
| The same line, after a diff of the sources | A line does not say what is on the operand stack, so a frame could resume with the wrong operands. |
| Labels that the author writes | Nobody labels a program before it has failed. |
| **The same call, amid the same unfinished expressions** | It refuses some edits that a person could match. |

We built only the third. Each operand gets a hash of the expression that made it, with names in place of numbers. A frame moves only to an op whose operands have the same hashes.
If a function has several such calls, their order and the lines around them must agree.

## Where the translation runs

It runs on the node that got the request, and not in the place's leader. So a dry run and a real retry share their code, a refusal changes nothing, and a slow translation holds up no depot.
The new state travels through the launch's home, as any retry does.

## How it is checked

`crates/conformance/tests/migration` edits random programs. The expected result comes from a third program, which has both versions of each edited statement and
switches between them by itself. So the oracle shares nothing with the translation. `benches/repair.py` checks a large batch while nodes are killed.
