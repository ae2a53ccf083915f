# 700. A step takes effect at the times that its agent has seen

## The problem

[Decision 520](520-the-clock-is-a-read.md) ordered steps by their place's time, and only if they wrote a row. A program sees another time whenever it is ahead of its place
([TL1](../bugs/TL1-an-agent-ahead-of-its-place.md), [TL3](../bugs/TL3-clocks-that-differ.md)), and has other effects than rows ([TL2](../bugs/TL2-a-message-out-of-time-order.md)).

## The rule

A step that others can notice is recorded only when the place's clock can pass every time that its agent knows, and all new steps start later.
If it acts, it must also be later than the marks, as before.

## The options

Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| An agent is ahead | The place adopts its time, like a hybrid logical clock | One fast host would put every place up to 2 s ahead, and fuel would add up without a bound. |
| | It always waits | Clocks that differ by a millisecond would cost most hops a second record. |
| | **The place adopts up to 10 ms, and beyond that the agent waits** | Chosen. Only that agent waits, and for at most 2 s. |
| The leader changes | A new field with the latest reading | It would work only after `upgrade finalize`. |
| | **The state's time of day, plus 20 ms** | Chosen. The leader records its offset again whenever a step would pass that bound. Format 13 has that change. |
| | Give steps that bound as their time | After each failover, `now()` would stand still in the future. They wait instead. |
| Which effects | All | Children that time their own work and return would run one at a time. |
| | **Rows, messages, calls and replies** | Chosen. A hop, a line of output, a birth and an end may take any time, so their order shows nothing. |

A step that sets a timeout, is woken by one, reads a remote table or ends raises its owner's mark, because it can show that something had not happened yet.

## What it does not do

Overlapping steps that read the time and write still run again. Reserving a span of time for each, and committing them in that order, might avoid that. It was not tried.
The readings inside a transaction block come from its rehearsal, and are not ordered.

## What it cost

Three nights each of `--visit money --agents 1000 --state 4KiB`, with development builds on a machine that was overloaded by other work, showed no difference beyond their noise.

| | hops/s | CPU for each hop | steps that ran again |
|---|---|---|---|
| before | 3,149 to 4,368 | 928 to 1,019 µs | 697 to 984 |
| after | 3,987 to 5,126 | 896 to 935 µs | 718 to 778 |
