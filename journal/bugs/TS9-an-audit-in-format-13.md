# TS9. Before `upgrade finalize`, an audit let an agent vanish

**How it showed.** A place that had forgotten an arrival went on, although `accept-loss` said that it would halt.

**Found by** an independent tester (a model).

**Cause.** Format 13's commands tell a place only of its own offers.

**Fix.** Their answers now list the last verdict of each channel too, and the coordinator compares those. It halts a place that lacks one by naming an offer that the place cannot have made. `accept-loss` says that the check is partial.

**Test.** `a_cluster_of_format_13_halts_a_place_only_if_it_has_forgotten_what_came`.

**Cost.** A forgotten verdict that a later one had overtaken is noticed only in format 14.
