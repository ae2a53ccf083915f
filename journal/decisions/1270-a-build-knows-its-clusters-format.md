# 1270. A build knows its cluster's format

## The problem

A node of release 0.4 finds an attribute only by a plain key, and CPython keeps the class of a keyword ([decision 1250](1250-names-that-keep-their-class.md)).
That decision assumed that a build cannot know where its program will run. So it made the keys of every `__dict__` plain afterwards, and gave the classes back on request.
It could not tell a keyword from a key that the program had put there itself, nor see who else held the dict ([EE6](../bugs/EE6-a-shared-dict-loses-its-keys-classes.md)). That was the second fix of this bug to need a fix.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Make plain only the keys that came as keywords | The same member can come both ways, so each entry would need a mark that survives copies. |
| Top levels always make keywords plain | It is the simplest, but leaves CE7 at every top level for good. |
| Top levels always keep the class, and such a program is refused until the upgrade is final | It refuses what ran in 0.4, and a node of 0.4 would not refuse it. |
| **Tell the build** | Chosen. The assumption was wrong: whoever builds a program for a cluster has its map. |

## The rule

A name keeps its class unless the cluster may have a node of release 0.4, at a top level as in an agent. Nothing changes a key afterwards.
The list of names, the pass over the heap and the five places that gave classes back are gone. Before `upgrade finalize`, a top level treats names exactly as release 0.4 does.

A node goes by its own map. The command and the Python client go by theirs if it has format 16, which is final, and otherwise ask a node first.
The Python client tells its binary through a variable, because a binary of 0.4 would refuse an option. `waypoint check` and a throwaway cluster have no older nodes.

## What it cost

- A client whose `cluster.json` is from before format 16 makes one more request for each build. If no node answers, the command waits up to 3 s before it builds.
- A program that was built before `upgrade finalize` keeps its top levels' plain keywords, as one that release 0.4 built does. So does a schedule, until it is stored again.
- If a top level has such a keyword, the same source gives another program after `upgrade finalize`. A repeat of its launch across that moment should then be a conflict, as in [BK13](../bugs/BK13-a-repeat-after-an-upgrade.md), which was not tried. `retry --code` takes the later build of an instance with such attributes (`migration/unnamed.rs`).
