# K8g. The simulator waited for ever for a replica that its own faults had destroyed

**How it showed.** One seed of `--losses --lost-verdicts --frenzy` in 600 ended with "the work is stuck", although the cluster was idle. Two places were lost together, and the storm wiped all three disks
before the loss recovery was over, so an acknowledged launch had no trace left.

The simulator's random seeds found this bug.

**Cause.** The storm spoils a second disk only once the first has recovered. But nothing rebuilds a lost place's replica, so for such a place the wipes add up. The checks assumed that some replica is always salvaged.

**Fix.** The faults are unchanged. The simulator notes when one destroys a lost place's replica that has yet to be salvaged, in a run that spoils at least two disks. Only in such a run does an owner whose launch is still unknown 30 s after the
storm repeat it, as the runbook says, and the launch must then get its outcome. Only in such a run may an outcome that had been read be missing or `PlaceLost` in the audit.

**Test.** The seed, 7501038, on the commit where it failed. Any change to the code changes what a seed does.

**Cost.** In those runs, a failure to salvage is no longer noticed.
