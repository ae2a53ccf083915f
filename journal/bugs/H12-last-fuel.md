# H12. An error on the last of the fuel was reported as a fault of the machine.

**How it showed.** Two of 2,000 launches ended with `MachineFault`.

An independent review of runaway programs reported this bug before the round of fixes.

**Cause.** Looking up the prelude's reporter costs fuel, and any failure of that was taken for a broken prelude.

**Fix.** Running out of fuel there is passed on, and gives `BudgetExceeded`.

**Test.** In `crates/place/tests/transcripts/`: `an_error_on_the_last_of_the_fuel_is_no_fault_of_the_machine`.

**Cost.** None.
