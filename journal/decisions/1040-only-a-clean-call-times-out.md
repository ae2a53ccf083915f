# 1040. Only a clean call times out

## The problem

Six flags said whether a call may have had an effect, and each caller combined them in its own way. The evidence was dropped when a call was answered (DN1), and when a place went back (DN2, KB9).

## The rule

A call is *clean* only if this cluster can prove that no attempt under its key has had an effect. Only a clean call may raise `TimeoutError`, or get an inconclusive status. One request never gets a second key. `leader/outside/evidence.rs` has the one function.

`Cancelled` does not use it. After a restore, an interruption between two attempts means no more than a cancel that came before the call, and an agent could otherwise not be cancelled while its service is down.

The first version raised `InDoubt` for a request that was waiting in the backup and may not be repeated, as `accept-loss` does. The tests of released backups failed, and rightly: a restore keeps its waiting calls,
and repeats every later request anyway. Such a request is now sent, and only loses its `TimeoutError`.

## Where the evidence is kept

| that a place has gone back | |
|---|---|
| A new option of the state, in format 16. | This was the plan. But a restored cluster keeps its backup's format, so no backup that exists today would have been covered. |
| `backup.is_loaded`, until format 16 can say when the doubt ends. | A cluster that was restored long ago would lose its `TimeoutError`s by a rolling restart. |
| **The `History` of the empty name.** | Chosen. Every format has it, and earlier releases keep it without reading it. It is less plain, so `Lapse` hides it. |

| that a call is asked again after a repeat | |
|---|---|
| The leader records it beside the new call. | Nothing makes the two share a record. |
| Any such call on an idempotent binding is in doubt. | Kept, for the responses that earlier releases have stored. Alone, it fails if the operator drops `idempotent` while adding `retry_on`. |
| **A space after the head of such a response, and a `not_before` that has passed.** | Chosen too. Both mean nothing to earlier releases. |

## What is left

The doubt lasts a day, which is how long services commonly keep a key. A launch that is sent again a week later has the old keys, and nothing in the restored cluster can know. Doubting for ever would take `TimeoutError` from every restored cluster.
Making the day grow with the backup's age was dropped too: a trial restore of an old backup would be in doubt for months.

A database can clear its calls sooner, since its first fence shows whether the original has committed anything since the backup.
