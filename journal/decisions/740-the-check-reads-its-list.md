# 740. The promise check reads its list, and runs in CI

## The problem

The check passed on ca691e6b, in which independent testers (models) then found about ninety bugs. A new list had 161 promises, of which it judged 88. CI did not run it.

## The design

`promises.md` names the checks or tests for each promise, and `run --list` fails on a gap. The checks keep their old numbers, because the journal cites them. There are 31 new ones, and histories are now judged for 138 promises, many only in part.
The other 23 name tests. A history could show parts of P82, P92, P104, P119 and P152, and none does yet.

On ca691e6b with no fault, the new loads break twelve checks, and their clients do not all end. They meet CL1, CL3, CN1, CN9, KN18, LA1, LA2, LA4, PR5, SP2, SP3 and bugs of CSV. In the same two runs they did not meet SP1, US3 or TB6, at which checks 132, 134 and 135 aim. Those three are shown to fail only on falsified histories.
On today's code they found [CK3](../bugs/CK3-a-drop-failed-a-retirement.md).

## Options

| option | result |
|---|---|
| Add the new loads to every profile | Batches took over 75 s, and `losses` broke its limit in both of two runs, on 32 cores with 120 to 370 runnable threads. Without them it passed four of four. `known-halt` broke it once too. The work was still moving. So the older profiles keep their loads, and two new ones have these. |
| Falsify the history in one process | The `calm` run then took 215 to 246 s. Four processes now share that, and a load's falsehoods go only to its own judge. |
| End `calm` after 30 s | A slow machine may not have made all that is to be falsified. The run now waits for those events. |
| Run `full_size_waves_do_not_grow_memory_or_disk` in CI | It passed every time. But under load, three of 31 readings of the disk were 3.3, 4.9 and 48 MB instead of 2.3. As its last reading, each would fail it. It stays out until nodes tidy up on time. |
