# The journal

Each entry records one design decision: the problem, the options, what was measured, and the guesses that turned out to be wrong.

Entries are history, and are not updated when the code changes. Many use words and file names that have since been replaced; the
[glossary](../docs/glossary.md#older-words) translates them. For the system as it is now, read [ARCHITECTURE.md](../ARCHITECTURE.md).
The numbers are roughly in order of time, and 08, 17 and 33 are unused.

New readers should start with 13 (the place), 11 (the node), 44 (one record for each hop) and 20 (the simulator).

- [decisions/](decisions/README.md) has one entry for each design decision.
- [bugs/](bugs/README.md) has one for each bug: how it was found, its cause, and what was tried.
