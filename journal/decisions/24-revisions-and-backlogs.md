# Revisions, backlogs, long scans and module names

Four decisions, each made to mend a known defect. For none was the alternative built: the options were weighed by argument, and the only
figures are those given.

## A step stores what it changed

160 MB of agents backing off from a full place had written 6 GB of logs: each retry stored the image at the departure and again at the sleep.

| option | |
|---|---|
| common prefix and suffix | An image has its checksum at the front and its roots at the back, so both are empty. |
| fixed blocks | A list that grows moves every later object. |
| a general differ | Its time is unbounded, and this runs on the node's thread. |
| **sampled keys, with a bounded search** | Finds moved stretches. At most about 4,096 keys and 131,072 lookups, besides one pass of comparing. |

Only the record is abridged. The state holds whole images, so checkpoints and offers are as they were, and a follower pays one copy.
In the transcript test, 20 retries of an agent of 159,766 bytes store 34,668 bytes at all places together, where two images a retry
would be 6.4 MB. Each retry is now a probe. A weakness: when an object grows, the table of ends changes after it, at 4 bytes an object.

## A backlog holds back only those that add to it

Holding every agent of an unreachable home would stop travellers that have nothing to tell it. A step is pure, so it is tried, and dropped
if it would post to a home that has 2 MiB of letters waiting. A long step is held before it starts, since dropping it wastes too much.

## Long scans

A scan over 128 KiB leaves the thread with a copy of the tables, which costs nothing. One from another place used to run at every replica;
now the leader runs it before it gives the verdict, and replicates the answer. That puts the answer in a record, hence its bound of 64 MiB.

## Modules name their dependencies, and the manifest pins them

With hashes inside a module, one edited import changed every module above it. Names are as sound: a build runs each top level against the
modules that the manifest lists, and linking checks every reference, as it must for hostile bytes. What is lost is that a hand-made
manifest can pair a module with an import that it was not built on. That is a different program, with a different hash.
