# Y23g. A package's finalizer ran late in a short step, and one that ran at the end could fail its agent

The fix of [Y23f](Y23f-callbacks-among-thousands.md) caused these.

**How it showed.** After a step had dropped eight of the build's leases, the finalizer of a ninth ran only when `main` returned. A program whose package had a finalizer that removes a file
failed with `Unsupported` after `main` had returned. And a program that dropped receivers of a `blinker` signal beside a large heap spent half of its fuel on finding that out.

Who found it was not recorded.

**The causes.** A step stopped watching once its searches had cost more than the fuel that was left. But a host first tries each step with 100,000 units, and keeps the attempt if that was enough.
The finalizers at the end ran like any other code, although CPython's `main` has its result whatever they do.

**The fix.** The limit is a constant, 75 million units, and what the searches cost beyond eight million is given back. If a finalizer is `Unsupported` after `main` has returned, the agent ends with its result.

**The tests.** `a_finalizer_is_on_time_however_little_fuel_is_left`, `the_searches_that_find_a_callback_due_use_little_of_a_steps_fuel` and `a_finalizer_that_is_unsupported_after_main_has_returned_leaves_its_result`.

**What it cost.** A step can do up to half as much work again as the default fuel pays for. After a finalizer that is `Unsupported`, the others do not run.
Modules are now of version 8, since they hold a prelude whose natives have changed, here and for Y10h.
