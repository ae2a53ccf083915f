# The HTTP API and its client

These choices were reasoned, and only the chosen side was built. The figures at the end are all that
was measured.

## A home that is down must not hold up the others

A bulk request mixes homes, or 600 homes would mean 600 requests at a time. With one JSON response,
the slowest home would delay every verdict in it. So the response is a stream with a line for each
verdict, and the client keeps a queue for each home, with one request's worth out at a time. That one
rule does three jobs. It bounds the requests that a dead home can tie up. It keeps two lines with one
id in order, with no table of ids in the client. And `busy` becomes a smaller share for that home
alone. The price is that a launch can wait for two commits instead of one.

HTTP/2 would have saved connections, but a frozen node or a lost packet would then stall one
connection that everything shares, and `curl` would need flags.

## Slow or frozen?

A fixed timeout is either too long for a frozen node, or too short for a 32 MiB launch on a busy
disk. So the two questions are asked apart. The *node* times its wait for a place, with a patience
that the client sends and doubles. The *client* probes the node on another connection while a request
is kept waiting, and streams carry an empty line each second. A frozen node costs about 3 s, once,
and is then avoided until a probe succeeds.

## Results

The node runs the loop for each home, and one request lasts as long as the batch. Outcomes only ever
grow, so only "there are no more" needs a quorum. A first read that asks for counts alone lets a
request limit how many 1 MiB pages it fetches at a time, without a dead home holding one of the slots.
A leader that has been cut off could answer "no news" for ever, so a silent home is made to prove
itself every eighth poll.

## Sessions

A place remembers 2,048 sessions. A write in one that it has forgotten has an unknown fate, even if
the session expired before the write was first sent, because the client cannot tell. So the client
reuses a session only within a second of its last use, and a bare write gets a new one, at the price
of a second commit. A flood of bare writes to one place can therefore expire the session of a client
that is in the middle of a retry. That client gets `session_expired`, never a second application.

## Figures

16 nodes and 600 places on one 32-core machine, which other builds held at a load of about 50. The
agent returns its argument. Two runs, where two figures are given.

| | |
|---|---|
| `waypoint launch`, 500,000 lines | 8.7 s and 4.4 s (57,000 and 113,000 a second), with 2.0 s of the client's CPU |
| `waypoint launch`, one line, with compiling and uploading | 15 ms |
| `waypoint results`, 500,000 outcomes that have ended | 0.2 s |
| `waypoint forget` of them | 43 ms |

A wrong guess: `results --wait` straight after the launches took 9.5 s, which looked like a slow
reader. In the second run `status` showed 437,067 launches still running at that point. Launches are
recorded faster than they are run.
