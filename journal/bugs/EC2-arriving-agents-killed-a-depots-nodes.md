# EC2. Agents that arrived together got a depot's nodes killed for memory

**Who found it.** An independent tester (a model), on borrowed machines ([decision 1200](../decisions/1200-six-hundred-nodes.md)).

**How it showed.** After the loss of a zone, tens of thousands of agents waited for the second busiest depot. Each node of 1 GiB that then led it was killed for memory.
It needs no fault. On 600 nodes, launch this at every depot, with one `when` and a `size` of 4,000,000:

```python
def main(seed, size, when):
    cargo = random.Random(seed).randbytes(size)
    sleep_until(when)
    travel("depot-0")
    return hashlib.sha256(cargo).hexdigest()
```

The depot's three nodes were killed in turn, 17 times in 90 s, and 263 of the 599 agents had no result by then. Release 0.4 was killed four times in 30 s. The same agents took 1.3 s if each went to a different depot.

**The cause.** A leader answered every probe by asking for the cargo. The transport counts a packet only once it is whole, so each of 600 connections held megabytes that nothing counted.

**The fix.** Sources take turns, so that about 64 MiB is arriving at a place (`place/src/leader/invitations.rs`). A turn ends when its cargoes have come, or after 2 s.
The 599 agents then took 7.7 and 6.7 s, in two runs, and no node died.

That first fix still lost a node to 6,000 agents of 250 KB, which went without a probe. So with over 48 places, every cargo of 128 KiB or more is now probed.
They then took 9.2 and 7.0 s, and the 599 took 10.8 s on another set of machines. No node had over 400 MiB.

**The test.** `hundreds_of_sources_are_asked_for_large_cargoes_a_few_at_a_time_and_for_small_ones_at_once` and the three after it, in `place/tests/transcripts/handoff.rs`.

**What it cost.** With over 48 places, a hop of 128 to 256 KiB takes one more round trip. A dead or slow source holds its part of the 64 MiB for 2 s.

**What is left.** The bound is for each place, and not each node. Smaller cargoes take no turn. 18,000 agents of 100 KB killed no node, but nothing bounds what they hold on hundreds of direct connections.
