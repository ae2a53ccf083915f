# A different launch of a used id is a conflict

## The problem

Every repeat of an id was acknowledged. So an owner who mended a program and launched it again in the same batch got exit 0, and then the old result. Nothing said that the new code had never run.

## The design

A claim keeps a *fingerprint*: 64 bits of BLAKE3 for the arguments, and 64 for the source. It already had the first place. The home keeps the fingerprint too, and it travels with
`KnownLaunch`, so a lost registrar's stand-in gets it back. A launch conflicts only with a claim that its home has accepted. Until then it waits, because a refusal frees the id.

## Options

Only the chosen design was built, and none of this was timed.

| option | why not |
|---|---|
| Compare the stored arguments | They are dropped once the launch has ended, because they were most of what a large batch kept. |
| Compare the program's hash | It covers the prelude and the bytecode, so a repeat after an upgrade would conflict. |
| One hash for everything | A claim from f37bc3b1 has arguments but no source. Two hashes also let the error say what differs. |
| Parse the arguments with `serde_json` | It rounds, so two amounts that differ in their 17th digit would match. A small parser keeps every digit. |
| 128 bits each | Each launch is compared with one other, of the same owner. 64 bits leave a chance of 2⁻⁶⁴, and save 16 bytes at two places. |

`1` and `1.0` differ, because an agent can tell them apart. It can also see the order of a dict's keys, but producers in many languages do not keep that order, so it does not count.
Data files that a top level reads are not compared, since a program does not keep them.

## What went wrong

The server and both clients each let a later line share the verdict of an earlier one with the same id. All three would have acknowledged a conflict inside one input.
Such a line is now sent after the earlier one has its verdict.

`launch` reported refused ids in place of a bad line that came after them, and then counted as finished. That was rare with lost places, and would have been common with conflicts. A bad line now comes first.
