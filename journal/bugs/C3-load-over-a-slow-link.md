# C3. `table load` never ended over a slow link.

**How it showed.** Over 1 MB/s, a load sent 82 MB for 27 MB of input, and had not ended after 81 s.

An independent review of the commands and clients reported this bug before the round of fixes.

**Cause.** Many writes shared the link, but each was abandoned as if it had the link to itself, and that never lengthened the timeout.

**Fix.** Both clients allow each request time for all the bytes that they have in flight. If a request is abandoned all the same, the allowance
doubles, and so does that of probes while much is in flight. A large request that is answered quickly undoes the doubling.

**Test.** The case `clients:load-over-a-slow-link`.

**Cost.** A connection that dies while its node still answers probes is noticed later during a large load.
