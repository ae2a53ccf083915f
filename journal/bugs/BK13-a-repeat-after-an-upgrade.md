# BK13. After an upgrade, the repeat of a launch was a conflict

**How it showed.** Release 0.3 launched a program whose package has 18 MB of data. With no file changed, the same launch by the next release was refused as having "other source or data files".

**Found by** an independent tester (a model).

**The cause.** A fingerprint is one hash of all that ships, and the newer release ships more.

**The fix.** Before it reports a conflict, a registrar also tries the program's hash without the data that a release may have left out: an installed package's, or so much that it is compressed.

**It is still open where the releases ship other modules,** as for `babel`, or where the older one shipped more ([PY9](PY9-a-key-shipped.md)). A claim keeps 64 bits, from which no part can be taken out.
To take every older claim for a match would hide real conflicts. A lasting fix is a new kind of claim, with a hash of only the program's own files, and that cannot help the claims that exist.

**The test.** `a_program_knows_its_hash_without_the_data_that_an_earlier_release_left_out` in `compiler/tests/packages.rs`. The `known_issue_…` beside it is expected to fail.

**What it cost.** Up to 15 hashes of a program's data, once, at its first conflict. A launch that differs only by the first data files of an installed package counts as a repeat.

**Two more ideas were rejected, by argument.** A build could also follow the older release's rules, and ship that hash. But release 0.4's rules read files that have nothing to do with the program, and the Python client would send those to a node, which is PY9 again.
Or the claim could split its 64 bits between the program's own files and the rest. That helps only the upgrade after this one, and takes an upgraded package for the same program.
