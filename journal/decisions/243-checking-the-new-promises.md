# 243. Checking the promises of the store, holds and outside calls

## The problem

[The promise check](121-the-promise-check.md) had small tables, deleted few rows and cut no power. Its agents shared a counter, which put their steps in order by itself.

## The choices

| question | chosen | not chosen |
|---|---|---|
| How is isolation judged? | Steps scan two ranges and write in one, with no common row. What they saw must have no cycle. | A sum that stays constant would miss write skew. |
| Where do the new loads run? | Beside the old ones, in every profile that has clerks. | A profile for each would meet few kinds of fault. |

## That it can fail

The judge catches all 79 falsified histories. Each planted bug had one run with 25 s of faults.

| planted bug | promises found broken |
|---|---|
| `keep-a-deleted-row` | 107, 108 and others |
| `leave-the-manifest-unsynced`, under power cuts | 32: a node set its data aside |
| `commit-a-long-step-unchecked` | 109 and others |
| `let-a-reader-write` | 110 |
| `take-a-repeated-message` | None at first. The load now repeats some sends on purpose, and a second run broke 111. |
| `repeat-a-marked-call` | 112 |
| `hold-no-agent` | 7, 113 and 114 |
| `take-a-page-after-a-gap`, `trim-before-the-flush` | **None.** Each needs a fault at one brief moment. The simulator catches both. |

## What it found

At e103c12c, 18 of the 31 profiles ran with new seeds, in 19 runs: 61,086 launches, 1.1 million hops, and 944 faults and changes. No data was lost, and no result was wrong.
It was not repeated after the later fixes of a gridlock and of a restore. Eight runs on earlier commits found no bug either.

| run | violation | cause |
|---|---|---|
| `calm`, seed 78796 | An order was sent twice. | The check was wrong. The second came from a restored cluster, which repeats what followed its backup. |
| `growing`, seed 623491 | `results` said that there was no such batch. | The check was wrong. The launcher's token had been replaced before any launch was acknowledged. |

It also missed a real bug. For half an hour, main lost rows of a table that was just outgrowing memory. Six runs on such binaries passed, while the simulator failed 3 of 724 seeds.
The simulator varies that limit, and a real table crosses it only once.
