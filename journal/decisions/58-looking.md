# Looking at agents without tracking them

An operator must be able to ask where a launch's agents are and what is stuck, and a hop must not pay for that. A hop tells its home
nothing, so nobody knows where an agent is.

## Options

Only the last was built. The others were ruled out by argument, and have no numbers.

- **Tell the home of each hop.** A letter and a commit a hop, which is about what the hop itself costs.
- **Leave a pointer at each source.** State for each hop made, and a search that ends at the first place that is down.
- **Ask every place.** Nothing on a hop, and the cost falls on the one who looks. A place that is down hides only what it holds.

## Decisions

- **A look is not a read.** A read commits a record to prove that its leader is current. A console that did so at 600 places every few
  seconds would keep an idle cluster writing, and could not look at a place that cannot commit. So looks are answered from the committed state.
- **Parts, with a bookmark.** To copy 100,000 residents for another thread would itself hold the node's thread. A look passes 8,192
  things and says where it stopped. Only images go to another thread.
- **"Since" is replicated, and nearly free.** Each step's record already has the clock, so every replica stamps a resident as it stores it.
  A passing agent's record gains two empty options, which is two bytes. A leader's own timer would have restarted at each failover, which is
  just when it is wanted. Letters have only that timer, and say "at least".
- **"Refused" is inferred.** `travel` is plain code: a refusal, a sleep, a hop. The place counts such a run on the resident, and ends it at any
  other wait, so loops written by hand are recognised too. At first any sleep of under a minute after a refusal counted, which showed an agent
  that had given up as refused, and missed a patient loop. Now a sleep counts once the agent has slept twice at the same call.
- **An answer that cannot get through takes a second look.** The letter names only a resident, and to add the launch would cost every
  message. So the home lists such letters, and their places say whose they are.
- **A report's variables share a bound on work.** A small image says nothing of the cost: frozen values and names belong to the code.
  Two agents with 2,400 variables each, all naming one frozen dict with 99,000 deleted entries, took 4,652 ms to inspect, and under 24 looks
  at once a table dump at their place took 8,359 ms. With the bound those are 20 and 10 ms (one run each, debug build, three nodes).
- **Counts, not scans, for batches.** A home counts failures as it files them, and keeps the gist of the first 32. Outcomes are compressed,
  and are never opened for this.

## Figures

Whole commands of the release binary, three runs each, in milliseconds. All nodes were on one machine of 32 cores that other work kept
at a load of about 100 to 230. There were 600 places, and one agent hopped among them at random. It was found in 50 of 50 looks on each cluster.

| | 16 nodes | 600 nodes |
|---|---|---|
| `stuck`, with that one agent | 32 to 66 | 143 to 161 |
| `inspect` of it | 40 to 56 | 205 to 252 |
| `stuck`, with 100,000 agents at one place | 76 to 101 | 57 to 64 |
| `inspect` of their launch | 108 to 128 | 64 to 79 |
| `batches`, with 1,962,742 results held | 24 to 36 | |
| `batches --failures`, likewise | 33 to 75 | |

The 600 nodes' first two rows were taken straight after they started. The cost to the night was not measured here.

## What it cannot see

- An agent that polls is never in a long wait.
- An agent that is in doubt at its source may be running at a destination that does not answer.

## A launch that had started was shown as not started

A cluster test failed about two runs in five with a `not_started` group beside groups that already held every agent. A home commits the verdict on a
launch at leisure. One that lost its quorum in that time still answered looks, from a state in which the launch was on offer. So the test was right. `stuck` now
asks the first place whether it has accepted each launch that is on offer, and counts it only if it has not, or does not answer.
