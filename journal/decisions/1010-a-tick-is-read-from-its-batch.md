# A tick is read from its batch

**The problem.** Testers found 31 ways in which a schedule lost launches, forgot results or reported success falsely. None ran a tick twice, so the document, the driver as a client and the claims all stay. The bugs came from the driver keeping its own opinion of what the batch knows: its homes, whether it had ended, and when.

**The rule.** The document holds intentions, and what has happened is read from the batch. The driver's decisions are three functions with no IO: `Schedule::advance`, `decide` and `look`. Each changes the document and may name an errand, which the driver runs only once a second place has that revision.

| what the driver remembered | what it does now |
|---|---|
| The homes of a tick's launches | It asks the batch. |
| That a tick had ended | It counts the last 100 again before the next starts, with one question to each home. Asking for each batch apart would be 100 rounds a tick. |
| That the plan was given up, from a poll | The command cancels the plan itself. |

The poll stays, against the first design. A command can be interrupted between the plan and the batch, and lines that wait for a dead place need something to end their wait.

**A tick's place.** The first idea was to start a tick only when its place answers, in `advance`. Making its batch only then is the same to a user, covers `schedule run`, and needs no new input. For a place that closes in the last moment, a second launch with another id would do for a plan, but not for `main`, whose refusal is its outcome. So from format 16 that one launch is simply not refused.

**A wrong guess.** With every place asked, a stand-in's doubt about a batch made ticks fail that had run well: a tick that waited for its place made its batch during the loss recovery. It now waits for that too, and a later loss does not fail a tick that had ended.

**The model** (`crates/model/src/schedule/`) calls the three functions, with two drivers, a crash or a lost keeper, a time of day that is always past the expiry, and a client that kills, closes, forgets, repairs and deletes. Seven flaws each break a property. The whole life of a tick took 500 s for six cases, so the test checks the plan and the expiry apart, in 3 s. It leaves out a copy that is still on its way when the stand-in has gathered: declaring a place lost takes far longer than a request.
