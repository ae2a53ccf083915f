# 1250. Names that keep their class

[Decision 1270](1270-a-build-knows-its-clusters-format.md) has replaced what this says about builds.

## The problem

CPython keeps the class of a keyword such as an enum's member ([CE7](../bugs/CE7-a-keyword-loses-its-class.md)). Such a key then reaches instances, where a node of release 0.4 does not find it ([DB5](../bugs/DB5-an-attribute-vanishes-at-an-older-node.md)).
A program that this release builds can run on such a node, and a build does not know where it will run.

## The options

Only the first and the last were built.

| option | verdict |
|---|---|
| Always keep the class | Undone: an attribute vanished after a hop. |
| Stop with `Unsupported` | It refuses `Model(**row)` and every wrapper with `**kwargs`, which work in 0.4. |
| Keep it in new programs, once the upgrade is final | The top levels run before anyone knows that. |
| The same, and refuse to launch a program whose top levels have such attributes until then | An older node would need a check in `_launch`, which may not change, since held agents have its frame. |
| **The same, and the build makes those attributes' names plain, and lists them** | Chosen. |

## The rule

`interpreter/text_names.rs` has it. A name keeps its class in a program that this release has built, unless the place says that the cluster's format is below 16.
At its end, a build makes the names in every `__dict__` plain, so any node finds them. An agent gets their classes back when it asks for that `__dict__`, once the upgrade is final.

## What is left

Until `upgrade finalize`, keywords are plain, as in 0.4. A top level's plain dict may hold a keyword with its class. If an agent puts that into a `__dict__` other than by `**`, a node of 0.4 misses it, as it does a key from a dict display.
A top level's own alias of a `__dict__` shows plain names until the agent has asked the object for it.

55 comparisons with CPython, each for three kinds of subclass, found three more ways to such a table: a function's `__dict__`, `copy`, and `__getstate__`.
