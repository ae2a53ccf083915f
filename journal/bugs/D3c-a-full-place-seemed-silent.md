# D3c. A write to a place whose disks were full was told that the place had not answered.

**How it showed.** The write waited for its whole timeout and got `unavailable`, which means that it may yet take effect. Nothing named the disk.

[The independent check of the promises](../decisions/111-checking-the-promises.md) found this bug.

**Cause.** The node that was asked retried every refusal for lack of room until the timeout, and then reported only silence.

**Fix.** After half of the timeout it passes the refusal on, as `busy` with its reason. If it has lent the write a session, it first uses up that write's number, so that no stray copy can apply later.

**Test.** The case `disks:full-place-says-so`.

**Cost.** A client that does not retry `busy` waits half as long for room.
