# TQ4. `retry --code` kept every state that it had read.

**How it showed.** A node of 1 GiB was killed for memory when 320 held agents of 4 MB were given new code.

**Found by** an independent tester (a model).

**Cause.** A leader kept each agent that it read until its next flush, and no account had those copies. The retry also holds the first parts of 16 states for each home, and each part kept its whole state alive.

**Fix.** The leader frees the agent after the read. A part is a copy, and the first of several has only 16 KiB. The node then peaked at 145 MiB.

**Test.** `wakeups:corrections`.

**Cost.** A state of over 512 KiB is read from the store twice more.
