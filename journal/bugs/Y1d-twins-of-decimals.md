# Y1d. Every child copied the decimals of a late module's table

**How it showed.** `main` imported a table of 30,000 rates, and then spawned 1,500 children. The step failed for sending more than its memory budget. It had worked before the fix of Y1.

Who found it was not recorded.

**The cause.** An instance had no [twin](Y1b-twins.md), and so neither had any container that held one.

**The fix.** A `Decimal`, a `date`, a naive `datetime` and a `timedelta` now have twins. One that the agent's context has rounded otherwise still travels.

**The test.** `an_agent_does_not_carry_the_decimals_and_dates_of_a_late_table` in `crates/conformance/tests/agents/main.rs`.

**What it cost.** The program is larger by those objects.

**The second fix.** No program can change `dataclasses`, and it keeps no state. So a late module that imports only that is run by the build, as one that imports only `math` is.
The tests are `a_late_module_that_imports_only_dataclasses_costs_an_agent_nothing` and the case `late-table-of-instances`. A program can change `enum` or `typing`, so the same rule for those would bring Y1 and Y2 back.

**What is left.** Any other late top level uses the agent's fuel, and the instances of the program's own classes travel with it. So three late modules that each
ran a loop of four million turns exhausted a step's budget, and so did 1,000 children of an agent with a late table of 30,000 dataclass instances. Both worked when the build ran them, and both work if the main file imports them at its top.
The case `language:late-table-beside-an-enum` is expected to fail.
