# C8c. A package's data file was not found if its path had `.`, `..` or a doubled slash.

**How it showed.** While the two clients were compared, `pkgutil.get_data("p", "./d//a.txt")` raised `OSError` under both, although the file was there. A
program that caught the error went on with its default.

Who found it was not recorded.

**Cause.** The files that ship with a program are found by their exact paths, and a resource's path was joined but never normalised.

**Fix.** `joinpath` normalises the path, and refuses one that leaves the package.

**Test.** The last line of `tests/language/imports/packages.py`.

**Cost.** None.
