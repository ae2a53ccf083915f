# BK12. A backup destroys an earlier one that the listing does not show

**How it showed.** SeaweedFS lists nothing under a prefix with a backslash. A second backup replaced the first, and an interrupted third deleted it.

**Found by** an independent tester (a model).

**Cause.** The claim trusted an empty listing, and each refused write was taken for a trace of the command's own earlier try.

**Fix.** A listing counts only if it shows the command's claim, and the manifest is also asked for by name. Only an object with the command's own mark is replaced or deleted. [Decision 1070](../decisions/1070-writing-to-a-bucket-safely.md).

**Test.** `bucket::tests::what_the_listing_does_not_show_is_neither_replaced_nor_deleted`, and `buckets::a_prefix_under_which_the_store_lists_nothing_is_refused` on SeaweedFS.

**Cost.** A store whose listing lags by more than 10 s is refused. Each delete follows a `HEAD`.
