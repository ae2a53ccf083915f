# What the operator's and programmer's features cost

Trails, wait stamps, hop times, vitals, batch counts, logging and detours came after `0b947c8`, and together may cost the night 3%. Seven alternating
runs showed 4.9% fewer hops a second at 4 KiB, and 7.7% more CPU a hop. Both sides then had the longer rounds, which `b59a91e` has since removed.

## Where it went

Profiles of both commits (`perf`, 600 places on 16 nodes, on a crowded machine) are flat. No new function has over 0.5% of the samples, and most that look new
were only inlined differently. The largest rise was in `memmove`, from 8.4% to 9.2%. That is weak evidence, since the kernel's share differed too, but it led to the sizes of types.

- **An item in a node's queues took 224 bytes**, though most are Raft's, which need 88. An agent's boundary lay inline in every message, and had gained a trail.
  The new `Look` had also doubled `Command`. Cargoes and looks are now boxed (`609a456`), which changes no byte that is sent or stored.
- **Every step put its seed in a tree and took it out again.** Now only a step that is put off does (`6e84560`).
- A log entry's few fields took several allocations, and now take one (`d4723b7`). This one is older than the features.

## What that gained

Each table is of runs in turn on a quiet machine of 32 cores, a different one each time, of `waypoint night --places 600 --nodes 16 --seed 5 --state 4KiB --agents 38000`.

| | hops/s, in order | median | CPU a hop, µs |
|---|---|--:|--:|
| before, `30c6679` | 95,898 · 115,299 · 117,323 · 117,878 · 112,676 | 115,299 | 177 |
| after, `5106333` | 111,792 · 119,253 · 115,733 · 114,316 · 115,763 | 115,733 | 175 |
| after, with one codegen unit | 122,747 · 127,696 · 121,823 · 119,346 · 113,508 | 121,823 | 163 |

So **the three changes gained nothing that these runs can show**. They stay since each does plainly less work. We did not count instructions again.

One codegen unit, still with thin LTO, won four pairs of five, and 5% at the median, though it always ran second. But a clean build took 214 s, beside another, against about 80,
and a release build is a newcomer's first command. So we measured it again, at `77945c1`, with new seeds:

| codegen units | clean build, 32 cores | 4 KiB, hops/s in order | mix |
|---|--:|---|---|
| 16 | 98 s | 120,807 · 130,658 · 124,965 · 125,248 · 126,934 · 135,615 | 86,962 · 88,996 · 81,589 · 84,232 · 83,967 · 93,532 |
| 1 | 172 s | 127,559 · 137,788 · 128,526 · 128,460 · 139,129 · 140,230 | 87,823 · 89,008 · 89,823 · 85,070 · 92,879 · 94,815 |

It won all twelve pairs, by 5.6% and 4.5% at the medians, and we took it: a binary is built once, and runs every night.

## Against the limit

The mix is `--state mix --agents 24000`. `benches/console.py` asks for the overview, the batches and the long waits every 2 s, and had five or six answers to each in a night.

| night | commit | hops/s, in order | median | CPU a hop, µs: median and range |
|---|---|---|--:|---|
| 4 KiB | `0b947c8` | 99,880 · 135,422 · 126,817 · 135,288 · 129,509 · 136,518 · 131,290 | 131,290 | 148, 143 to 201 |
| | `4d22e5b` | 119,126 · 117,601 · 136,610 · 132,503 · 134,710 · 131,208 · 123,753 | 131,208 | 149, 144 to 167 |
| | and a console | 123,602 · 121,685 · 129,168 · 123,203 · 135,790 · 135,346 · 126,331 | 126,331 | 156, 145 to 161 |
| mix | `0b947c8` | 73,946 · 89,095 · 87,320 · 86,829 · 77,865 · 86,785 · 87,590 | 86,829 | 228, 217 to 272 |
| | `4d22e5b` | 86,282 · 84,916 · 86,690 · 88,678 · 88,012 · 84,621 · 89,439 | 86,690 | 222, 210 to 232 |

The medians are within 0.2%. The very first run waited for its host's cores, and without that round the 4 KiB means are 2.3% apart. With a console the median is 3.7% lower, but
the means are equal, and the watched night was the faster in five rounds of seven. Like runs differ by more than the limit, so this is no proof that it is kept.

Nor has the rate fallen since `db59114`: four runs of that had a median of 132,896 (109,690 to 140,219), and `ac2abdb` beside it 131,211 (126,455 to 135,997).
