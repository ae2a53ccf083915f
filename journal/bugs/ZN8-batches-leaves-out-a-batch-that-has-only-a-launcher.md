# ZN8. `batches` left out a batch that had only a launcher.

**How it showed.** It said "No batches found" beside a launcher that was sending, one that had stopped, and an empty batch.

**Found by** an independent tester (a model).

**Cause.** It took the names from the homes alone.

**Fix.** A place lists the batches of its launchers too, and the registries are asked as well as the homes.

**Test.** `absences::batches_lists_those_that_have_only_a_launcher_until_they_are_forgotten`.

**Cost.** One more question to each registry. Such a batch has no stored time, so `began` is the present.
