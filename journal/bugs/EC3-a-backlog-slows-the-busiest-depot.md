# EC3. A backlog slows the busiest depot of a large cluster

**Who found it.** An independent tester (a model), on borrowed machines ([decision 1200](../decisions/1200-six-hundred-nodes.md)). It was seen with the fixes of EC1 and EC2, and is open. A second run had hops of 66 s after a burst of launches, with no fault.

**How it showed.** After a lost zone had returned, 600 nodes had a backlog of launches. Three times, 25,000 to 60,000 agents were under way, and the rate fell to 14,000–35,000 hops/s for a minute or more. In between it reached 60,000 to 85,000.
Small hops took up to 83 s, and a clerk's write at the busiest depot 32 s. That depot's node reached 888 MiB of its 1 GiB. Every answer was right, and the night ended by itself.
It is a worse form of a known issue: [hops to an overloaded place take seconds](../decisions/472-backlogs.md).

**The cause is not established.** Meanwhile that node used more CPU than usual, but its log's thread used a third to a half as much. Its machine's host also withheld up to 1.4 of four cores.
From the code, a leader drops offers once 64 MiB of them queue, but still asks for the cargo at each probe. So the same agents may be sent again and again, and nothing favours the oldest.
The depot's two followers had also been moved, from machines of their own to ones with eleven nodes.

**What to try.** Give small cargoes turns too, and begin no turn while the queue is full.
