# EE6. A top-level dict loses the classes of its keys if it is a `__dict__` too

A top level had `row.__dict__ = RATES`, or `RATES = vars(row)`, and the keys were members of an enum. In the agent they were plain strings, also in a finalized cluster: `key is Field.RATE` was false, and `key.name` raised `AttributeError`.
Before `upgrade finalize`, so were the keys of a plain `vars(row)`. Release 0.4 agrees with CPython. It came with the second fix of [CE7](CE7-a-keyword-loses-its-class.md), and the cases hold without that.

**Found by** an independent tester (a model).

**Cause.** The build made the keys of every `__dict__` plain, for nodes of 0.4. They got their classes back only when the agent asked an object for its `__dict__`, and this program already held it.

**Fix.** No key is changed once it is in a dict. A build is told whether its cluster may have older nodes, and its top levels then follow the agents' rule ([decision 1270](../decisions/1270-a-build-knows-its-clusters-format.md)).

**Test.** `a_key_that_a_top_level_has_put_into_a_dict_keeps_its_class_in_every_format` in `transcripts/keywords.rs`, and `launched/members_name_top_level_attributes`. On real nodes, `tests/cases/run EE6`.

**Cost.** See the decision.
