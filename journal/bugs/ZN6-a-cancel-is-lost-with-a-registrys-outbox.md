# ZN6. A cancellation was lost with a registry's outbox.

**How it showed.** A depot was offline during `cancel --kill`. The registry then went on from an old copy, and the depot's agent woke and ended as done.

**Found by** an independent tester (a model).

**Cause.** The letter for the depot was only in the registry's outbox, and the audit gave the names back to the registry alone.

**Fix.** An audited registry sends every place a blank letter, which stands for all its closed names. Since ZN1, `cancel` also does not return in that scene.

**Test.** `audits::a_registry_that_has_forgotten_its_letters_tells_every_place_of_the_closed_batches`, and the model's flaw `OldCopySilent`.

**Cost.** After such an audit, each place is sent the whole list of names once.
