# CB3. The Python client cuts a data file at 24 MiB

A package beside the main file had a table of 26 MiB, which is within the bound of 48 MiB. With `waypoint run` the agent saw all 1,703,936 rows. With `Client.launch` it saw 1,572,864, and ended as `done`.

**Found by** an independent tester (a model).

**Cause.** `_Directory._encode` in `python/waypoint/client/program.py` reads at most `FILE_BYTES_MAX` bytes, because "a node refuses a larger file in any case". A node accepts data files of that size, and cannot tell that one was cut.

**Fix.** It reads one byte more than any build takes. A program that is too large to send is built on the client's machine, or else refused. That costs nothing.

**Test.** `client_programs:large-data-file` in `tests/cases/`. Its control has a file of 23 MiB.
