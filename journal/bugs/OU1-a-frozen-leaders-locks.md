# OU1. A frozen leader's locks stayed if the login switched roles

**How it showed.** With `alter role login set role erp`, the new leader's block waited for good.

An independent tester (a model) found it.

**The cause.** The fence looked for sessions of `current_user`, which was the group. Sessions belong to the login.

**The fix.** The fence acts as the login, and ends every tagged session that it may. The server ends any other silent transaction after `timeout`. A block that is computing sends a heartbeat each second.

**The tests.** `a_new_leader_ends_a_frozen_ones_transaction_if_the_login_switches_to_a_group_role` and `the_server_ends_a_frozen_leaders_transaction_that_no_fence_can_find`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** A node that is paused for longer than `timeout` runs its open blocks again.
