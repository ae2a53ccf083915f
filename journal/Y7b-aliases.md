# Y7b. An instance of a late module, or one whose sender had changed it, lost its identity in a message

**How it showed.** A child returned `depots.NORTH`, and `child.join() in [depots.NORTH]` was false, because the parent had counted a visit meanwhile.
`RATES.get(depot)` gave `None` once the child had filled a `cached_property` of the depot, or changed it in any other way. Both had worked before the fixes of Y1 and Y8.

**The cause.** A late module's instance was the receiver's own only if the two had the same contents now. Nobody knew which side had changed it. And a copy
had to choose between the sender's changes and the original's identity.

**The fix.**

- When a late module's top level ends, the agent notes a digest of what each instance holds (`heap/digest.rs`). A copy that arrives with that digest, and that
  reaches no changed instance, is replaced by the receiver's own. An instance that no global or class holds has its first contents in its name too,
  so the first rows of two different lists are not taken for each other.
- A copy that must stay becomes an *alias* if its class has no `__eq__`. It has the sender's contents, but `is`, `==`, `id`, `hash` and tables take it for the receiver's own.
  These are the instances that a message only named before Y8 was fixed. One with `__eq__` was always a copy, and two such results must not pass for one.

**The tests.** `tests/agents/changed_instances_keep_their_identity.py`, and `an_instance_of_a_late_module_is_the_receivers_own_unless_the_sender_has_changed_it`.
`messages_leave_module_state` expected `is` to be false for a changed instance. It expects true again, as CPython gives.

**What it cost.** Images and parcels have two more fields for each named object: about 10 bytes for a late module's instance, and 2 for any other. Importing a late module
takes fuel in proportion to what its instances hold. `is`, and hashing an instance, look into one more table, which is usually empty.

**What the rule still means.** A message never changes the receiver's module state. So a change to an alias does not reach the receiver's own instance, nor the other way round.
