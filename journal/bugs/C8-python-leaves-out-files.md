# C8. The Python client left out files that the program imports.

**How it showed.** A program that imports from a directory with no `__init__.py` gave 7 under `waypoint run`, and 1 when it was launched from Python.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** The client guessed the files from the source's tokens, and the node took a file that was not sent for one that does not exist.

**Fix.** The client also names what it has not sent, in the program's directory and in the active virtual environment. The build notes each unsent
file or directory that it looks into, and the node then answers with those paths and stores nothing. The client adds them and asks again.

**Test.** `test_a_program_means_the_same_as_under_the_command` in `python/tests/test_client.py`.

**Cost.** A program whose files cannot be guessed is built once more for each level of them. `POST /v1/sources` has two more fields and a second kind
of answer.
