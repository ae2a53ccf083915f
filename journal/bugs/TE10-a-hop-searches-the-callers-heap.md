# TE10. A hop with an open stream searches its caller's heap

**How it showed.** A caller with 300,000 lists started 300 inner agents, each of which opened an archive outside a `with` statement and then hopped.
In a debug build on a busy machine that takes 26 s, against 2.4 s if each opens its archive after the hop.

An independent tester (a model) found it, in an attack on the fix of [LA1](LA1-dropped-streams.md).

**The cause.** Only one of a stream and its copy may be closed when it is dropped ([TE1](TE1-a-stream-closed-twice.md)). To show that the caller does not hold the original takes a search of its whole heap.

**Why it stays.** It is the cost of those two fixes, and changes no result. The search's caches do not help, because each hop starts a step, and that empties them.
Searching only from the inner agent's arguments would be quick, but wrong after `job = jobs.pop(); job.log = open(...)` if the caller holds the job elsewhere. Data would then be written twice.
A stream in its own `with` statement is not watched, and costs nothing.
