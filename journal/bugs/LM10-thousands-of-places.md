# LM10. A small night over 5,000 places killed every node

**Who found it.** An independent tester (a model).

**How it showed.** 8,000 agents that toured 5,000 places killed every node of 1 GiB.

**The cause.** Each place had two arrays with an entry for every place up to the 2,048th, as soon as it had dealt with one that far.

**The fix.** `ByPlace` grows its array only while a third of the new entries are in use, and keeps the rest in a sorted list. Both count as header. The largest node now had 606 MiB.

**The test.** `it_takes_memory_only_for_the_places_that_have_values`.

**What it cost.** A hop between places that deal with few others searches a short list.

**What is left.** A place never forgets another. Each pair that has exchanged an agent takes 24 to 80 bytes at each replica, so nodes of 1 GiB that hold all of 5,000 places refuse launches after some millions of pairs. The floors would have to go to the store, which would put a read on the path of a hop. That was not tried. `the_floors_of_thousands_of_idle_sources_take_no_memory` is expected to fail.
