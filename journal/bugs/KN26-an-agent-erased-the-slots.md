# KN26. An agent could erase everybody's slots

**How it showed.** A function dropped the guarding trigger, and deleted another place's slots. That place then took its database for restored.

It was a known issue. An independent tester (a model) reproduced it.

**The cause.** By default the agents' role owns the schema. Only statements with unusual words were checked for locks on it.

**The fix.** Every transaction is checked before its commit, for locks on the table and for changes to the schema's definitions. If it may have deferred triggers, it is checked again after those ([decision 531](../decisions/531-asking-what-a-transaction-did.md)).

**The tests.** `a_role_that_owns_the_schema_cannot_commit_a_change_to_it`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** A look at `pg_locks` for each commit. A hidden access raises 42501 at the block's end, and not at its statement. A deferred trigger cannot define a function.

**What is left.** An owner that can run SQL outside its transaction, as through `dblink`, is not stopped. Nor is a deferred trigger that closes the cursor which makes the second check. Only a second role closes that, as the guide describes.

**A second attempt.** We tried by hand to do without the cursor, by running the triggers with `set constraints all immediate`, inspecting, and then committing. A trigger that defers the constraints again, and queues another, still runs after the inspection.
A last trigger of our own is no help, since its owner can replace its function. `a_deferred_trigger_that_closes_all_cursors_cannot_change_the_schema` is expected to fail.

**Why `bind` does not refuse such a role.** Binding creates the schema as the bound role, so every plain binding owns it, and all would be refused. Refusing only a role that can also call `dblink` would refuse each database that merely has the extension, which release 0.4 accepts,
and would miss `copy … to program` and untrusted languages. Nor can the driver take the rights away: an owner can always grant them back, and only another role can become the owner. An agent that opens a second connection with the owner's login is, to the server, the administrator.
So there is no fix within one role. `a_role_that_owns_the_schema_cannot_change_it_through_a_second_connection` is expected to fail.
