# 141. An outcome has two copies, and is final

## The problem

An outcome was only at its home. If the home was declared lost while its nodes were down, a result that the owner had read turned into `PlaceLost`, and turned back if a node
returned (K8c). The times of day decided which to believe, so a wrong clock kept the wrong one (K8n). Outcomes that did not fit at the stand-in read `PlaceLost` too (D3n). Each had
a test that was expected to fail, and each came from the fix of the one before.

## The decision

The home shows an outcome only once a witness has committed a copy. Every judgement is final. Provisional outcomes, the comparison of clocks and `Outcomes::replace` are gone.

Each batch records which ranges of positions lie at which witness. So one rule, "send the first range that has no witness", serves new outcomes, the loss or retirement of a witness,
a place that was alone, and the outcomes that the first release stored. The outbox holds only the positions, so an outcome is not written to the home's log again.

A launch costs two more letters at most: the copy, and the release of its arguments. An outcome is shown two commits later than before.

## The options

None of the losers was built.

| option | why not |
|---|---|
| Final reports, and one copy | The owner reads `done`, and later loses it for good. |
| Show at once, and copy in the background | The model's flaw `ShowBeforeVerdict` shows two outcomes. |
| The registrar is the witness, and swaps the arguments for the outcome | It saves one letter, and spreads the copies evenly. But a registrar often shares its nodes with the home, and real losses are losses of nodes. It would need the other mechanism as well. |
| Readers fetch from the witness what does not fit at the stand-in | Every route that shows an outcome would need a second source. Such outcomes wait instead, and `results` exits 1. |
| A late replica only writes files | The files have no agents' states or mail, so those would be lost. They are added as leftovers, which changes no report. |
| Copy every whole state | A runaway's state can be most of a node's memory, and its report must get through. States are copied up to 4 MiB a launch. |

## What went wrong on the way

- **A letter that is sent again can end the launch a second time.** The fence resends an agent's last letter to the stand-in, which then makes an outcome of its own, without the trace.
  A rebuilt launch now waits to be judged, and the witness's copy wins.
- **The usual rule for room kept a runaway's report from being shown.** The launch had used up the memory of the shared nodes, so every witness refused. A copy that a reader waits for may now
  overdraw the account of memory by half, and that of the disk by a thirty-second.
- **That let a large home fill a small witness.** In `disks:retire-onto-smaller-disks`, copies filled disks of 96 MB until their places refused launches. A witness now first takes copies only while
  half its room is free. The home insists after four refusals. It first insisted at its preferred witness, which was the small one again, so verdicts now say how much room is left.
- **The account of a disk can look roomy while the disk is nearly full** of a log that has yet to be reclaimed. A witness checks the free space too.
- **A stand-in that was its own witness sent itself letters,** which wrote everything to its log again and could be refused. It now takes its copies as it applies the record.
- **An awaited outcome at first needed the witness's own copy.** A replica's equal copy then took the room and could not be shown. A replica now marks the outcomes that it knows to be committed.
- **Three replicas each offered the same late states,** and only the first fitted. The others were kept for ever. The leader now sees that it has them.

## The evidence

`waypoint-model outcomes` visits 288,223 states of four places with any two losses or retirements in turn, and each of its five flaws lets readers see two outcomes.
The simulator's audit requires two copies of every outcome, and excuses a changed outcome only if two losses overlapped. The transcripts are in `outcome_copies.rs`.

## What remains

- Random seeds did not catch a planted bug that shows an outcome before its copy, in about 1,700 core-seconds. A lost place's replicas nearly always survive there, which probably hides it.
  The transcripts and the model guard that rule. The simulator needs a fault that destroys all of a lost place's replicas.
- A home and its witness can be lost together, which is the usual case in a cluster of three nodes.
- A place cannot freeze for its retirement while a copy or a release waits for a silent place.
- A witness that answers after another has taken the letter keeps a third copy until the batch is forgotten.
