# Tables as files

## The problem

A company's depots and stock are in spreadsheets. Starting took one `place add` for each depot, and a script to turn each sheet into JSON Lines.
A dump kept all of a place's rows in the client's memory, which no longer works now that a table can be larger than that.

## Reading CSV

We guess only where a wrong guess cannot pass unnoticed. The separator and the header's row are whichever give the columns that the command needs.
Numbers are never guessed: `007` is an article's code and `1,234` has two readings. So a column is text unless `--numbers` names it, and a decimal comma needs a flag.

## A dump that breaks off

| option | cost |
|---|---|
| Give rows as they come, and resume after the last key | After a failover the place's rows are no longer one view. |
| Give rows as they come, and fail | A killed node would cost the answer. |
| **Set a place's rows aside in a temporary file** | Disk for a few places, and a wait for the first row. |

## Dropping a table

One entry that drops a large table would make each replica delete all its rows at once, and would need a new kind of deletion in the store.
So the leader deletes 4,096 rows at a time with ordinary writes, and only an empty table is ever dropped. The price is that a drop is not atomic.
A late copy of the command could empty a new table of the same name. So it names the leadership and the number of drops that it saw.

## A launch at another node than its upload

Sending each upload to every node would cost more as the cluster grows, and would still miss a node that was down. Instead a node that lacks a program asks all others once.
Nobody answers if nobody has it, so `unknown_program` now takes up to two seconds.

## Not done

A hung file system under the cluster's directory still blocks commits. The watermark must be marked as inexact before a sync is reported, or a node could vouch for a log that has lost writes.
Writing it from another thread would give that up.
