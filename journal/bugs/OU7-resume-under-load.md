# OU7. `resource resume` never answered while agents used the database.

**How it showed.** It had no answer in 70 s, while thousands of transactions committed.

**Found by** an independent tester (a model).

**Cause.** Only a fence of all the slots takes a resume, and some slot was always busy.

**Fix.** The leader withdraws its attempts, and waits for the rest, before that fence. A resume that has not been repeated for 2 s when the fence ends accepts nothing.

**Test.** `a_resume_answers_while_transactions_are_under_way` in `crates/cli/tests/cluster/attempts.rs`, and `crates/place/tests/transcripts/identities.rs`.

**Cost.** A resume makes the place's running transactions begin again.
