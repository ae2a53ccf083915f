# OU2. A slow commit was killed and tried again for ever

**How it showed.** A deferred check of 5 s, with a `timeout` of 2 s, had begun 11 times after 40 s.

An independent tester (a model) found it.

**The cause.** `statement_timeout` does not apply to a commit. The driver gave up, and the fence ended the session.

**The fix.** When a commit is late, the driver asks the server about it on another connection. If it is running users' triggers, they are cancelled, and the program gets 57014. Otherwise the driver waits, for as long as the server is at work on it.

**The tests.** `a_commit_that_outlasts_the_timeout_is_made_once`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** One short connection for each late commit.
