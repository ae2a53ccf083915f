# C16b. Sessions with large answers expired within a second

**How it showed.** 64 threads each made transactions that read a row of 900 KB and added to another. With no fault, 43 to 88 of 320 raised `SessionExpired`.

A review of the clients found it.

**Cause.** A place keeps the last answers of each session, up to 32 MiB in all. Beyond that it forgot whole sessions, so even the next, new write in such a session was refused.

**Fix.** The place drops only the answers, and keeps the session with the number of its last write (`state/session.rs`). New writes go on, and no write applies twice.

**Test.** `a_session_outlasts_the_large_answers_of_others`, in `transcripts/clients.rs`.

**Cost.** A place may hold more sessions, within its limit of 65,536.

## C16c is open

A write that is sent again after its answers have been dropped still gets `session_expired`. That takes a lost reply, answers of at least 512 bytes, and 32 MiB of newer large answers at the same place.

To keep all answers for two minutes, a place must either refuse writes or have no bound. With the present bound it would take only 36 such sessions every two minutes, so the 64 threads above would
stall for minutes, and one owner could hold up the others. Without a bound, 65,536 sessions could hold 64 GiB on every replica. A bound that follows the place's free room would make the case rarer,
but the answers would then take room from agents, and need a timer to free them. None of these was built.

`a_repeated_write_gets_its_answers_however_large_those_of_others_are`, in the same file, is expected to fail.
