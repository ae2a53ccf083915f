# 31. A hundred thousand seeds, and real power loss

## Why so many

Every part had passed a few thousand seeds of its own. Three larger surveys were then run, and the first two each found bugs that
those had missed. Several showed in about one seed in five thousand.

| survey | seeds | failed | what it found |
|---|--:|--:|---|
| at `33a8bcb` | about 53,000 | 66 | A cluster grown from one node could fork after a lost disk. Moves of seats could stick. A timeout passed to a successor by the retired place's clock. |
| at `f2b3e34` | 108,000 | 6 | A launch ran twice after its home was lost. A leaving replica freed code that its disk still named. |
| at `a0e7688`, the same seeds | 108,000 | **0** | |

The last two took 18,000 seeds from each of 200,000, 2,200,000, 5,200,000, 7,491,000, 9,200,000 and 19,200,000, with
`waypoint-sim survey`, in about two minutes on 288 cores. The last binary was built just before an unused field was removed for that commit.
A survey that finds new bugs each time that it grows has not shown that there are no more.

## On separate machines

Six nodes on six virtual machines of 2 cores, 24 places, and `waypoint-harness` on a seventh, with the same build. Under load, in turn: a
power loss on one node, which dropped its unsynced writes; one on all six; a partition into halves for 10 s; one machine destroyed and
replaced by an empty one; and another power loss on all six. The history had 21,127 launches, 117,897 arrivals, 63,586 messages, 20,056 calls
and 58,665 reads and writes from outside, and **no violation**. Two earlier builds passed the like, with a one-way partition too; in those
the last hop in doubt resolved within 1 s of each healing.

## How often each path was reached in the last survey

| path | seeds | times |
|---|--:|--:|
| client: launched a duplicate | 99,616 | 434,369 |
| client: told that a place is busy | 33,126 | 1,410,925 |
| client: tried another node | 107,999 | 34,402,222 |
| client: wrote to a table | 85,709 | 9,575,024 |
| disk: code freed | 107,971 | 7,613,937 |
| disk: log's tail overwritten | 28,425 | 58,331 |
| disk: unsynced batch lost | 72,547 | 702,729 |
| fault: break_connections | 37,176 | 277,216 |
| fault: crash | 37,672 | 245,439 |
| fault: crash_all | 37,401 | 260,180 |
| fault: cut_one_way | 37,920 | 252,381 |
| fault: cut_some_links | 37,394 | 249,568 |
| fault: delay | 37,805 | 257,300 |
| fault: demand_checkpoints | 37,509 | 279,711 |
| fault: fill_disk | 12,202 | 84,618 |
| fault: isolate | 37,638 | 249,695 |
| fault: jump_clock | 37,215 | 274,863 |
| fault: lose | 37,503 | 253,371 |
| fault: pause | 37,886 | 250,389 |
| fault: repeat | 37,377 | 253,841 |
| fault: roll_back | 37,667 | 248,589 |
| fault: shrink_capacity | 37,850 | 242,110 |
| fault: slow_disk | 37,421 | 263,776 |
| fault: slow_jobs | 37,484 | 255,172 |
| fault: slow_lane | 37,514 | 236,298 |
| fault: split | 37,463 | 250,808 |
| fault: wipe | 37,559 | 266,090 |
| healed: last doubt resolved in  0 to 0.5 s | 3,570 | 3,570 |
| healed: last doubt resolved in  0.5 to 1 s | 483 | 483 |
| healed: last doubt resolved in  1 to 2 s | 384 | 384 |
| healed: last doubt resolved in  2 to 3 s | 147 | 147 |
| healed: last doubt resolved in  3 to 5 s | 45 | 45 |
| launch: failed | 62,440 | 291,498 |
| launch: its first place had retired | 24,956 | 83,389 |
| launch: returned | 107,068 | 1,452,187 |
| launch: was cancelled | 91,797 | 505,757 |
| loss: a launch's record is gone | 15,438 | 125,529 |
| loss: an agent was reported | 7,752 | 16,273 |
| loss: an agent was reported with its state | 5,045 | 11,751 |
| loss: of a place that was retiring | 544 | 549 |
| loss: one census for several places | 11,270 | 17,170 |
| loss: stopped, for letters were lost | 338 | 817 |
| loss: the replicas came back | 11,990 | 17,308 |
| members: live node drained | 7,263 | 9,925 |
| members: node added | 14,758 | 30,136 |
| members: node removed | 7,858 | 11,205 |
| members: place added | 7,730 | 9,952 |
| members: removed node turned away | 11,564 | 42,028 |
| members: two keepers removed | 203 | 218 |
| node: checkpoint | 107,998 | 10,887,052 |
| node: election won | 108,000 | 2,863,166 |
| node: module fetched | 98,377 | 2,253,922 |
| node: recovered from a bad disk | 51,660 | 175,144 |
| node: snapshot installed | 70,798 | 1,100,588 |
| node: snapshot sent | 71,870 | 1,415,742 |
| place: hop accepted | 97,738 | 7,138,190 |
| place: hop refused | 60,306 | 2,245,450 |
| place: letter read | 107,994 | 50,735,555 |
| place: long step | 75,226 | 652,960 |
| place: retired | 26,977 | 56,639 |
| place: retired to one that retires later | 11,227 | 16,302 |
