# CO6. Search missed a launch whose batch had a space in its name

**How it showed.** It was found by an independent tester (a model). A search for the batch, a space and the id found nothing.

**The cause.** The text was split only at its first space.

**The fix.** Up to eight splits are tried, with those that give a known batch first.

**The test** is `test_search_finds_a_launch_whose_batch_and_id_have_spaces`, in `tests/console/test_misleading.py`.

**What it cost.** Up to seven more requests for a text with many spaces.
