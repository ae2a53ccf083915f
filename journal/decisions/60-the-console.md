# The console

## Time left needs a number that the cluster does not have

The night launches an agent when another ends, so the cluster knows of about 4,000 unfinished launches however many are to come.
Dividing those by the pace gives a few seconds, all night long.

| option | |
|---|---|
| A size in the launch request, kept by the homes | Exact, but a change to the log's records and to every client, for one figure on one page. |
| A number that the reader types | No change anywhere, but whoever opens the console at 3 a.m. may not know it. |
| The size at the end of the batch's name (`-of-2000000`) | Durable, the same for every reader, and open to any client. It is only a convention. |

We took the last two, and built neither of them into the runtime. Without either, the figure is marked as a lower bound.

## No framework and no plot library

Two plots and some tables did not need one. `dom.js` builds elements and patches the page to match, which keeps focus and selection through a
refresh. Since nothing assigns markup, the policy can require Trusted Types and allow no policy at all, so the browser enforces what would
otherwise be a habit. The whole is 73 KB, unminified. Redrawing 600 cells and two plots every 2 s kept the page's thread 5 to 6% busy on an overloaded machine.

## What looking costs

Progress and long waits each ask all 600 places. With pauses of 3 and 5 s, an open page raised 16 otherwise idle nodes from 0.09 to 0.23 of a core;
with 5 and 10 s, from 0.08 to 0.18. We kept the second. Each is one run, and the watched part came first, so it may include some of the night's settling.
We did not measure the night's rate with and without a console: two runs on that machine gave 48,000 and 33,000 hops a second, which would hide it.

## What the screenshots showed

- Shades on a logarithmic scale from zero put three quarters of the depots in one colour. They are now steps of 2.5 down from the busiest.
- Summing the places' agents gave 7,618 while 3,971 launches ran: an agent counts at its source until the verdict gets there, by when it is
  in doubt at the next place too. The page no longer shows that sum.
- One `repr` of the cargo pushed the other variables off the screen. Values now take a line until they are clicked.
- The browser test found that choosing a launch's second agent lost the list of the others, since the route then gives only that one.
