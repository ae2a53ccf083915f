# CO4. The list of launches went out of date under the badge Live

**How it showed.** It was found by an independent tester (a model). After Retry, the list still showed launches as held. A forgotten launch kept its buttons.

**The cause.** The list was read only when List was pressed. The code that clears a forgotten launch's page left out the buttons.

**The fix.** A list is read again when the batch's counts change, and every 30 s while launches are held. A forgotten launch loses its buttons and any open question.

**The tests** are `test_the_list_of_launches_follows_a_retry` and `test_a_forgotten_launch_has_no_buttons`, in `tests/console/test_misleading.py`.

**What it cost.** An open list of a changing batch reads outcomes again, at most every 5 s and for at most a tenth of the time.
