# 840. A refusal of our own repeat is not an answer

## The problem

A node died after an idempotent ledger had booked an entry. The next leader repeated the request, and the rate limit answered 429. The program saw that, waited, and posted again with a new key: two entries (PR22).
The driver doubted only a 409. Found by an independent tester (a model).

## The design

Once a call has an attempt of unknown outcome, a 401, 408, 429 or 5xx is withheld, and the call is tried again with its key. After ten of the binding's timeouts, and at least a minute, it raises `InDoubt`.
The replicated `has_left` already covers a former leader's attempt, so nothing new is stored or sent. The code is `place/src/leader/outside/repeats.rs`.

| option | verdict |
|---|---|
| Widen the driver's test for 409 | The simulator does not run the driver. A node of 0.3 that reports to a new leader would also still show the refusal. |
| Decide in the leader, for the 409 too | Chosen. The driver no longer knows whether a request is a repeat. |
| Withhold refusals of a repeated `GET` | A `GET` has no effect to be in doubt about. |
| Require 12 responses as well as the time, as the driver did | With `Retry-After: 60` that takes 12 minutes. Instead, any attempt without a response starts the time again. |

A new leader starts the time again too. `Retry-After` counts only as seconds, since a leader's waits use no date, and only up to 60, so that a new binding is noticed.
The simulator's gateway refuses 40% of repeats in a storm.

## What remains

A restored cluster cannot know of attempts that were made after its backup.
