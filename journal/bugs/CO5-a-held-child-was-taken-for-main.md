# CO5. A held child was taken for `main`

**How it showed.** It was found by an independent tester (a model). A child was held while `main` slept. The page hid `main` and named no agent, and `waypoint inspect` said that `main` had failed.

**The cause.** A held launch's outcome has its first held agent's error, without a name, where an ended launch has that of `main`. Both readers treated the two alike.

**The fix.** Both find that agent in the inspection: it is the held one that the other reports leave out. If some agents are not listed, they name none. The page shows the held agents above those that run.

**The tests** are `test_a_held_child_is_named_and_main_is_still_shown` and `test_inspect_blames_main_only_if_main_is_held`, in `tests/console/test_misleading.py`.

**What it cost.** Nothing. The API is unchanged, so that one report has no name while the list of agents is incomplete.
