# Y7b. An instance of a late module, or one whose sender had changed it, lost its identity in a message

**How it showed.** A child returned `depots.NORTH`, and `child.join() in [depots.NORTH]` was false, because the parent had counted a visit meanwhile.
`RATES.get(depot)` gave `None` once the child had filled a `cached_property` of the depot, or changed it in any other way. Both had worked before the fixes of Y1 and Y8.

Who found it was not recorded.

**The cause.** A late module's instance was the receiver's own only if the two had the same contents now. Nobody knew which side had changed it. And a copy
had to choose between the sender's changes and the original's identity.

**The fix.**

- A copy now has a *version* (`heap/versions.rs`), and is replaced by the receiver's own instance if that is at least as new. An agent notes a digest of each instance of a late module when the
  import ends. Each `spawn`, `ref` and hop of an inner agent stamps the module state whose digest has changed since. So the receiver knows whether a change is the sender's
  own, or one that the sender only inherited from it. A first attempt compared only with the digest from the import, and lost the change of a sender that had reset a counter to 0.
- An instance that no global or class holds has its first contents in its name, so the first rows of two different lists are not taken for each other.
- A copy that must stay becomes an *alias* if its class has no `__eq__`, or is a frozen dataclass with equal fields. It has the sender's contents, but `is`, `==`, `id`, `hash` and tables take it for the receiver's own.
  These are the instances that a message only named before Y8 was fixed. One with `__eq__` was always a copy, and two such results must not pass for one.

**The tests.** `tests/agents/changed_instances_keep_their_identity.py`, `an_instance_of_a_late_module_is_the_receivers_own_unless_the_sender_has_changed_it`
and `a_change_that_the_receiver_has_too_does_not_make_an_instance_a_copy`.
`messages_leave_module_state` expected `is` to be false for a changed instance. It expects true again, as CPython gives.

**What it cost.** Images and parcels have two more fields for each named object: about 10 bytes for a late module's instance, and 2 for any other. An object that a fork has stamped takes about 25 more.
Importing a late module takes fuel in proportion to what its instances hold, and so does sending one. A fork takes no more fuel, but more time, in proportion to the module state that it copies. `is`, and hashing an instance, look into one more table, which is usually empty.

**What the rule still means.** A message never changes the receiver's module state. So a change to an alias does not reach the receiver's own instance, nor the other way round.
