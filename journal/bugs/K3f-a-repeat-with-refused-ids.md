# K3f. After two losses and a killed launcher, repeating the launch did not help `results`, although that was its advice

**How it showed.** In the check of the promises. The repeat was refused for an id whose registrar had been lost. `results` went on saying that a launcher had fallen silent, and no longer mentioned the loss.

**Cause.** A launcher that failed in any way abandoned its lease, and only one that finishes overtakes a silent one. The Python client also stopped at the first such id, and never sent the rest.

**Fix.** Both clients send all their input, finish their leases, and then report the ids that were refused. `results` then reports the loss.

**Test.** `test_a_repeat_overtakes_a_dead_launcher_although_some_of_its_ids_are_refused`, in `python/tests/test_faults.py`.

**Cost.** None.
