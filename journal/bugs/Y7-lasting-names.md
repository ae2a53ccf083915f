# Y7. After a message, a class, an enum's member or a time zone was another object (also Y4, Y8 and Y16)

**How it showed.** `spawn(check).join() == Status.SHORT` was false, and `except Short` missed a server's `Short` (Y7). A day across a change of the
clocks had 23 hours (Y4). A top-level report came back without the findings that the child had added (Y8). A dict whose keys hash by `id` did not find them (Y16).

An independent review of the language reported this bug before the round of fixes.

**The cause.** A message named what the build had made and copied all else. For a top-level instance it chose by whether the class had `__eq__`, and
not by whether the sender had changed it. It kept the stored hashes of a dict, and gave the keys new ids.

**The fix.** Objects have lasting names (`heap/names.rs`), and a message that needs it is settled when it arrives (`image/arrival.rs`):

1. The receiver imports any late module whose code is in the message.
2. Its own classes and top-level functions replace the copies that have their names.
3. Members of enums, `ZoneInfo`s, the zones of `dateutil` and loggers are looked up by value, key or name.
4. Its own instances replace the copies that have their names and the same contents.
5. If the message holds an object that had an id, its tables hash their custom keys again.

A top-level instance is sent by name unless the sender has changed something that it reaches. That is found by going backwards from the
changed objects, so a large unchanged table costs nothing. A class that the receiver has dropped is not used again, even if it has yet to be collected.

**The tests.** The random programs of `tests/oracle/agents.py messages`, and `tests/agents/names_last.py`. `messages_leave_module_state` expected the receiver's own
instance where the sender had changed it, which is Y8, and now expects the sender's copy.

**What it cost.** Images, parcels and modules have new versions. A message's objects are looked at once more on arrival. A class that an agent made
takes about 12 more bytes in its image, and is still copied into each message. A node keeps an index of a program's frozen data once a message has held a top-level instance.

**What was left.** An instance that arrived as a copy lost its identity. That is [Y7b](Y7b-aliases.md).

**A gap that was found later.** A top-level `UserString` was taken for a value that cannot change, and came back without its sender's change. The test is `a_top_level_user_string_arrives_with_the_senders_change`.
