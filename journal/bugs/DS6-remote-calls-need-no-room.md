# DS6. Calls from other places filled the disks of a place, which then stayed down.

**How it showed.** With a service down, 150 POSTs of 2 MiB filled disks of 256 MiB.

**Found by** an independent tester (a model).

**Cause.** `growth_of` matched the kinds of letter that it did not name with `_`, and took them to add nothing.

**Fix.** It names every kind. A call that does not fit is put off, and is answered if its launch is cancelled. An answer needs room only for what it adds beyond its call, and a killed agent's needs none.

**Test.** `a_call_from_another_place_waits_for_room_and_can_be_killed_meanwhile` in `crates/place/tests/transcripts/attempts.rs`.

**Cost.** None.
