# CSV1. A CSV file with one key twice loses a row, and exits 0

**How it showed.** Two rows of one article, with 40 and 2 in stock, loaded as 2.

**Found by** a review of release 0.4 (by a model).

**Cause.** The later row won, as for lines of JSON.

**Fix.** `--csv` refuses the second row, and names both lines, unless there is `--later-wins`. [Decision 1071](../decisions/1071-finding-a-repeated-key.md).

**Test.** `spreadsheets::a_second_row_with_the_same_place_and_key_is_refused_unless_the_later_may_win`, and `seen::tests`.

**Cost.** See the decision.
