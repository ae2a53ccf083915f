# CO2. A link opened another owner's batch of the same name

**How it showed.** It was found by an independent tester (a model). The operator and an owner each had a batch `same`. The operator's link showed the owner their own launch, with working buttons.

**The cause.** An address has a batch's full name, which for the operator's has no prefix. The page read a name that lacked the viewer's prefix as one of the viewer's own.

**The fix.** The name is always read as a full name, so old links are covered too. An owner who opens another's is told that nothing was found. Signing in and moving to another node keep the name as it is written.

**The test** is `test_a_link_never_opens_a_namesake_of_another_owner`, in `tests/console/test_misleading.py`.

**What it cost.** An owner who writes an address by hand must write `@OWNER/NAME`.
