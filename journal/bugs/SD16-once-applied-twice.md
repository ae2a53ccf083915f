# SD16. A repeated change applied twice after 16 others

**How it showed.** A repeat of `run` with the same `once` made a second tick.

An independent tester (a model) found it.

**The cause.** A schedule remembered only its last 16 requests.

**The fix.** A request is remembered for an hour. With 4,096 in that time, the answer is `busy`. `run --at` is safe to repeat, and is not remembered.

**The tests.** `a_request_is_remembered_for_an_hour_however_many_follow`, in `crates/schedule/src/tests.rs`.

**What it cost.** A schedule that is changed often is larger.
