# CE7. A keyword loses its class.

`label(**{Column.UNITS: 3})` gave its function the plain string `"units"`, where CPython gives the enum's member. `dict(row, **changes)` does the same. So the key prints otherwise, and has no `name`.

**Found by** an independent tester (a model).

**Cause.** A call makes each keyword plain (`machine/src/interpreter/call.rs`), also one that goes into `**kwargs`. Release 0.4 does so too.

**A fix was undone.** It kept each keyword as it was given, and made an attribute's lookup find a subclass's key too. But such keys then reached instances that nodes of release 0.4 and stored libraries must read, so it caused
[DB5](DB5-an-attribute-vanishes-at-an-older-node.md) and [DB6](DB6-the-vars-of-a-class-cannot-be-listed.md), which are worse. A fix must apply only to programs that this release builds, and only after `upgrade finalize`.

**The fix that stayed** is [decision 1250](../decisions/1250-names-that-keep-their-class.md), with the simpler rule for top levels of [decision 1270](../decisions/1270-a-build-knows-its-clusters-format.md). `setattr` keeps a name's class too, and a lookup finds such a key, which it missed even when a dict display had put it into a `__dict__`.

**Test.** `tests/language/subclass/text_as_a_keyword.py`, `launched/members_name_top_level_attributes`, `transcripts/keywords.rs`, and the cases `text_subclasses:member-as-a-keyword` and `keyword_classes`.

**Cost.** A keyword with its own `__hash__` goes into `**kwargs` with the hash that its dict had stored. If it is then copied into a `__dict__`, reading that attribute is `Unsupported`, where release 0.4 had a plain key. So is it in `dataclasses.replace`, a named tuple's constructor, and `%`.
So is a call in which it has the hash of a parameter's name but another text, since only its `__eq__` could tell. `setattr` still makes such a name plain.
