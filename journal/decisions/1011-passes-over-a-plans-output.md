# Passes over a plan's output, and where a bad line goes

**The problem.** The driver held a future for every line that it had read, until that line had its verdict. Twenty plans filled a host of 1 GiB, and lines for a dead place held permits that all plans needed. A bad line stopped the driver but not the plan, whose later lines were lost.

## Memory

| option | why not |
|---|---|
| Reserve for a round, and keep the lines that wait as text | A dead place would hold the reservation, and so hold up its owner's other schedules. |
| **Keep only the numbers of the lines that wait** | Chosen. The plan's home has the text until the round is taken, so it can be read again. |

Each read of the output is a *pass*, under one reservation by owner. It tries each line once, and sends no more to a place that has been busy or silent. One task for each silent place probes it for all plans.

Twenty plans of 30,000 lines on hosts of 1 GiB now peak at 375 MiB. Before, each node was killed in turn.

Speed was measured only on a machine that others kept at a load of 80 to 130, with three nodes and six places. A million lines took 218, 212 and 193 s of CPU, against 208, 226 and 223 s for release 0.4.
The times by the clock were 134, 99 and 52 s, against 67, 63 and 109 s, which is too noisy to compare. Side by side, 200,000 lines took 41 s against 39 s. It has yet to be timed on an idle machine.

## Bad lines

| option | why not |
|---|---|
| List them in the tick's error | A depot that has closed can make thousands, and the schedule is rewritten at each change. |
| Raise at the `yield` | A conflict is known only at the registrar, long after the step. |
| A failed launch in the tick's batch | It needs an id that no line has, and would change every count of the night. |
| **A launch in the plan's hidden batch, whose result is the line** | Chosen. Its id is claimed like any other, it is counted as its owner's, and `results` reads it. |

## A step that runs out of budget

Ending a step at every `yield` takes time in n² for a plan that holds a list of n rows. So the step is run again only when it has failed, and the machine then asks for a wait after the last line that it had printed. That is in the machine, and not in `plan.py`, so that the programs of stored schedules get it too.
