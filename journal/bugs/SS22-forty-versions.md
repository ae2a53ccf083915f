# SS22. Forty versions of a program filled a node

**Found by** an independent tester (a model).

**How it showed.** On hosts of 1 GiB, one agent of each version of a small program waited for a message. After about forty, every owner's upload got `busy`.

**Cause.** Each program had its own linked copy of the library, for as long as anything named it.

**Fix.** A node keeps only the programs in use linked ([1211](../decisions/1211-programs-are-linked-on-demand.md)). All of 300 versions were taken, and the nodes stayed within the cache's quarter of their memory.

**Test.** The case `versions:sixty-versions`, `a_node_takes_more_versions_of_a_small_program_than_it_can_have_linked`, and the unit tests of `place/src/common/programs.rs`.

**Cost.** A step takes one more shared lock. The first step of a program that has been idle links it again. A start still links every stored program once, to check it.
