# L6b. A whole state still lacked the frames behind a handler that waits, and the servers of a launch in which only a child failed.

**How it showed.** With `try: collect()` and `finally: travel(home)`, the report had none of what `collect` had found, and was called complete. The same
happened with no wait, if the exception left a `for` loop over a generator with a `finally`. A child that failed while its work was in a `ref` left only the
reference in its report, if `main` succeeded.

Who found it was not recorded.

**Cause.** An image omitted what an exception had unwound. Closing a generator throws an exception with no context, which made the machine forget the earlier one.
Servers were reported only if the launch as a whole had failed.

**Fix.** While an exception is being handled, an image has what it has unwound, unless it would then pass 8 MiB or the budget. Those values are always
copied and never moved, so the program cannot tell. If frames have been dropped after all, the state is not called complete, and nor is a `PlaceLost` report that has only the launch's arguments. Closing a
generator forgets no exception. Servers are reported if the maker of one has failed. The failure of
another child reports none, as before.

**Test.** In `crates/place/tests/transcripts/reports.rs`: nine more programs in `the_whole_state_has_what_no_variable_shows`, `a_server_is_reported_if_its_maker_or_a_caller_has_failed`
and `unwound_frames_that_do_not_fit_refuse_no_hop_and_are_known_to_be_missing`.

**Cost.** An image that is saved inside a handler is larger, and one that does not fit is traced again. Images, saved states and cancellations each have one more variant.
A launch that is `done` although the maker of a server failed has one more report for each of its servers.
