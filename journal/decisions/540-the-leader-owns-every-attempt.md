# 540: The leader owns every attempt

## Problem

Once a leader had given an attempt to its host, it could not take it back. A killed agent paid ten seconds after its batch was forgotten ([CN4](../bugs/CN4-a-killed-agent-commits.md)).

## Options

They were argued, and not timed against each other.

| | |
|---|---|
| Wait for each attempt to end. | A block that waits for a lock runs 32 times, so a kill could take 160 s, and might end in the payment. |
| Send the host a message, and wait for its report. | It needs a new output through three crates, and every kill waits for the host. |
| Ask the leader before each commit, by a command. | Each transaction takes a round of heartbeats while it holds its locks, and a node can still freeze after the answer. |
| **Share one flag between the leader and the attempt.** | They are in one process. Either the leader withdraws first or the driver claims first, and both know which at once. |

A leader that steps down withdraws all that it can. Only a fence stops the attempts of one that is frozen.

## When the database is down

A commit that was sent can arrive at any later time, so nothing can both end its agent promptly and promise that it will not commit. A kill keeps the promise, and waits. An unbinding and a loss recovery
go on after one failed fence, because otherwise a database that is gone for good would hold them for ever.

A new leader must doubt every call that it inherits, so at first a failover during an outage made all kills wait. From format 14, a leader whose fence fails records which calls are really in doubt.

## What went wrong on the way

An unbinding first asked for a fence of its own, and discounted one that was under way. Three transcripts showed that it then needed two.
