# Joining many children

## The problem

Each `join` was a step, which restores and saves the whole parent, and away from home also a round trip. 10,000 children took 3.9 s at home, and 35 s after one hop.

## The options

| option | verdict |
|---|---|
| Let a step look at its home's state | It helps only at home. |
| Send every ended child's value with the first answer | With large values only an arbitrary part fits, because ids are hashes. |
| **Send the siblings that were born nearest, four times as far as the parent has just come** | It serves forward and backward order, and any order once all values fit. A parent that does something else between joins gets nothing extra. |
| Keep those values in the resident | They would have to travel, be counted, and be reported. A step drops what it does not use. |

A `join` is documented as a wait, so passing one inside a step must not show. The step gets new fuel there. If it fails later, it runs again and ends at its last `join`.
Passing only while a step has no effects would be simpler, but the usual loop prints or writes each result.

## Figures

One run each, on six shared cores of a busy machine, with the `quick` profile.

| children | parent | seconds |
|--:|---|--:|
| 10,000 | at home | 0.06 |
| 10,000 | away | 0.13 |
| 10,000 | away, printing each | 0.25 to 0.78, in 15 runs |
| 100,000 | away, three nodes | 2.3 |

At first a parent asked for only as many bytes as its image has. A handle is smaller than even a small value, so not all values fitted, and a shuffled order took 39 s.
It now asks for eight times as many, and ever more seldom while it uses few of them.

Traced launches were first left out, to keep their notes simple. But `waypoint run` traces by default, and there the same loops took 4 to 73 s. A passed join now posts both of its notes.

Only a parent's joins of its own children are made in bulk. Another agent that is given the handles still pays for each.
