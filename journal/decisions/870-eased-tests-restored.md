# 870. The eased tests are restored

## The problem

Four tests had been eased to get CI to pass, with no cause shown, and one check had a mistake of its own.

## What was done

All runs were of b09fd284, on 32 cores with a load average of 40 to 100.

| the test | what was seen | now |
|---|---|---|
| The profiles `losses` and `known-halt` had lost the new loads, and CI had lost `churn`. | With the loads, one run of each passed. The earlier failures came with 120 to 370 runnable threads. | The loads are back, and CI runs `churn` again. |
| `wakeups:retry` and `failover` gave `retry` 180 s instead of 15. | It took 7.4 to 9.8 s, in six runs. | It has 15 s again. |
| The test that waves leak nothing had left CI, because a busy node may tidy its files later than 15 s after a wave. | One run passed. Why tidying is late was not found. | It is in CI. It waits for the last wave's files to shrink, since nothing promises when they do. Its bound is now the smaller of the first two waves' sizes, so a late tidying cannot raise it either. |
| `growing` failed with seed 920002, because the check repeated a `send` that might have taken effect. | That seed passes, though a seed does not fix the timing. | Until a lone node has grown, the load sends by HTTP with `once`, which is safe to repeat. The judge is unchanged. |

The profile `swapping` still misses its limit on progress at times. That is a fault of the rules for room, and its limit is unchanged.
