# A backstop for steps that hang or crash

## The problem

Fuel and the memory budget were the only things between an owner's program and a node. Two programs got past them. With
`KEY = frozenset([("x" * 1_000_000,) * 1000])` at the top level, a loop of `KEY in some_dict` hashed a gigabyte for a few units of fuel. It ran on the
node's own thread, so the place failed over, and the next leader ran the same step. With a huge `--max-memory`, `"x" * (1 << 50)` aborted each leader in turn.
A restart did not help, since the step was still there. [Journal 75](75-charges-and-ceilings.md) fixes both. But looking for siblings found ten more
within minutes, so exact charging cannot be the only defence.

The backstop has to fail the guilty agent, never an innocent one, and cost an ordinary hop nothing.

## The options

I built only the last of these. The others were rejected by argument, so they have no numbers.

| option | why not |
|---|---|
| A wall-clock deadline for each step | A paused or starved node would fail innocent agents. |
| A CPU deadline from the step's *budget* | It needs no change to the machine, but a safe deadline for the default budget is 150 s, and the operator's budget has no bound. |
| A flag that the interpreter polls | It stops a loop of costly instructions, but not one instruction that never returns, nor a crash. |
| Record each step on disk before it runs, and count the starts that follow | A write for each step, and a SIGKILL looks the same as a crash. Under a test that kills a node every few seconds, the same long step is "running at the crash" again and again. |
| Park the stuck thread for ever, and carry on | It leaks the step's memory and any lock that it holds, and the node's own thread cannot be spared. |
| Run every step in another process | A step reads the place's tables, so they would have to be copied or served over a pipe, on every hop. |
| **Watch in the process, restart, and then isolate the suspect** | Chosen. |

## The design

**Watching.** Each thread that runs steps has a timer on its own CPU clock, which signals it every 100 ms of CPU time. The handler compares the ticks
of the current step with the fuel that it has spent. An idle, paused or starved thread gets no ticks, and there is no watchdog thread to wake. The state is
one thread-local pointer, so it works on whichever thread runs a step, and can be set for each time slice if steps are sliced later.

"CPU time during which no fuel was spent" turned out to be the wrong test if taken literally: the loop above spends a few units every few tens of
milliseconds. So the measure is CPU time that fuel has not *paid for*, at 1 µs a unit. The slowest correctly charged loop that I found takes about 65 ns a unit. A step also
has an allowance for the size of its image and its memory budget, because restoring, collecting and saving cost no fuel.

The fast tier keeps its fuel in a register, where a signal handler cannot see it. So fuel is now spent in slices of about half a million units, and only the
start of a slice updates a thread-local counter. The common path is still one subtraction.

**Restarting.** A hung or crashed thread cannot be unwound, so the node replaces itself with `exec`, and passes its suspects in the environment. It keeps
its process id, which matters because `cluster up` has no supervisor, and it needs no disk. My first plan was to call `exec` in the signal handler. A worker
thread has a lower priority, which the new process would inherit and could not raise, so a sleeping thread does it. A signal that another process sent is passed on to
its usual action, and SIGKILL cannot be seen at all, so neither makes a suspect.

The suspect is the *owner*, or the batch if the operator launched it. If it were the launch, a batch of a thousand would cost each node a thousand restarts.

**Isolating.** For ten minutes the node tries each of a suspect's steps in a forked child. A step is a pure function, so the child reports only whether it ended,
and the node then runs it again for the result. Nothing has to be encoded, and the same function isolates the building of a program, the linking of an owner's
upload and `inspect --full`. Those are rare, so they always go through a child and never cost a restart. An agent fails only if its step hangs in the child for
twice the time that restarts a node, or crashes there twice. Isolated steps have their own queue and thread, so they take no turn from other owners.

Forking a process with threads is the risky part: the child may wait for ever for a lock that another thread held. It then uses no CPU time, so an alarm
ends it without a verdict, and it is tried again.

**Testing.** A debug build hangs or crashes when an agent prints `debug build: hang` or `debug build: crash`. I first thought of a Cargo feature, but `cargo test --release`
would have left a release binary with that feature in `target/`. The release binary does not contain the strings.

## What I measured

All of it was on a shared 32-core machine with a load average between 90 and 250, so elapsed times are long and noisy.

- Three nodes and six places, with six hanging launches from one owner, and a SIGKILL of every node in the middle (debug build). Each node restarted itself once
  before the kill and once after it. All six agents failed with a report, within two minutes. Another owner's batches of 30 tours, run before the kill and right after it, all
  finished, in 0.7 to 1.7 s each.
- Five innocent steps with huge budgets (1.5 billion iterations, a list of 4 GB, `7 ** 10_000_000`, a sort of 10 million items, a dict of 5 million), with every node
  stopped for 10 s in the middle (release build). All finished, and no node restarted.
- In a profile of a night of 140,000 hops, the backstop's functions had 36 samples, about 0.07% of the total. Hops per second varied from 6,500 to 15,400 between runs
  of the same binary, so timing the night showed nothing.
- Instructions in eight interpreter benchmarks, counted by `cachegrind` on builds without LTO, changed by −0.6%, −0.05%, 0.0%, 0.0%, +0.6%, +0.6%, +0.8% and
  +2.3% (`calls.py`). That includes the new charges of journal 75. I did not find out why `calls.py` rose.

## What is left

- Each node learns by itself, so one bad step usually restarts all three replicas of its place, and an owner can repeat that every ten minutes.
- A step that escapes its *memory* budget may get its node killed by the kernel before the CPU limit is reached. That is a SIGKILL, so nobody is suspected.
- Under `ulimit -v`, the child inherits the node's address space. If other steps have nearly filled it, an innocent suspect could crash twice.
- An isolated step that loses a race for a table runs again with its place held still, and may wait for the isolation thread meanwhile.

## What a review changed

- The design assumed that a child which waits for an inherited lock uses no CPU time. That is true of a mutex, but `mimalloc` waits for another thread by
  spinning (`bitmap.c`), which looks like a hang. So a hang must now recur in a second child, as a crash already had to. The first child gets 3 s, so a verdict
  takes 9 s of CPU time instead of 6. I found this by reading, and the test imitates the spin.
- Checking an owner's upload waited for the same turn as compiling, so one owner's slow top levels held up every other owner's `launch` at that node.
- A node that got SIGTERM while a step hung restarted itself and forgot the signal. It now exits.
- `cluster up` and `cluster down` took a child process for a second node, since it has the same command line.
- The report on a failed child costs no fuel. With large integers in its variables, each child of a loop of `agent(f)` took 0.7 to 1.3 ms of the node's CPU time for under
  500 units of fuel. None of my attempts made a debug build restart, but the margin was far too thin for a slower host. That work now counts as progress.
