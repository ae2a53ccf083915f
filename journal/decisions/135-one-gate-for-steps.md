# One gate for steps, and what a stop drops

## The problem

`finish_inline` and `finish_long` made nearly the same checks in different orders. A discarded step then waited in one of six lists, in four files,
and three more maps remembered its earlier attempts. A new reason to wait needed a list, a review, a deadline and two checks.

Separately, `Unsupported` ran no `finally` block and yet committed its step. A transfer that met it between a debit and a credit turned 10 units of
stock into 7.

## The gate

| option | verdict |
|---|---|
| One function that checks and also files the step in its list | The checks would change state as they went, so their order would still matter in ways that are hard to see. |
| **A check that changes nothing and returns a reason, and one `put_off` that acts on it** | Chosen. The check takes `&self`. |
| One flat table, scanned at every turn | A backed-up outbox can block every resident of a place, and is asked about at every step. So the table has an index by what would end the wait. |

One difference between the two kinds of step remains. A long step is asked about the outbox before it starts, because discarding it afterwards would waste
seconds of work.

The 339 transcripts passed unchanged, and so did four seeds of each of the simulator's 42 lines. Speed was not measured.

## `Unsupported`

It now drops its step, as an exhausted budget does. The hard case is `agent(f)`, whose first step is also its caller's.

| option | verdict |
|---|---|
| Undo only `f`'s writes, and let the caller go on | `f` has also half changed the heap that they share, with no `finally`. Undoing that needs an image at every `agent` call. |
| Run the step again, and fail `f` at its entry | It needs a list of doomed calls, and n failing calls would cost n runs. |
| **Drop the step, and fail the agent whose step it was** | Chosen. It is what `BudgetExceeded` did already, and the traceback still shows the line in `f`. |

The price is that lines which the step had printed are gone too.
