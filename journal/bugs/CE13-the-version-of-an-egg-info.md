# CE13. The version of an `.egg-info` is missed.

`importlib.metadata.version` raised for an `.egg-info` that is a file with no version in its name. A folder's name won over its `PKG-INFO`, which gave `1.2_rc1` for `1.2-rc1`.

**Found by** an independent tester (a model).

**Cause.** `Sources::version_of` read only a folder's `PKG-INFO`, and only if its name had no version.

**Fix.** The description wins wherever the name may have been escaped, and may be the file itself.

**Test.** `compiler/tests/packages.rs`.

**Cost.** None.
