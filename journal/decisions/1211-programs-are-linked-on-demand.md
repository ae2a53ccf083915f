# 1211. Programs are linked on demand

## The problem

A program that imports `json`, `re`, `csv`, `datetime` and `decimal` takes 6.5 MiB once it is linked, and a few hundred bytes
of that are its own. A node kept every program linked while anything named it ([SS22](../bugs/SS22-forty-versions.md)).

## Options

| option | result |
|---|---|
| Share linked modules among programs | Not built. Linking renumbers every global, routine and object, and a top level may change another module's values. Each use of those numbers in the interpreter would need one more step. |
| Let a step wait while a job links its program | Not built. It is one more reason to be blocked, among tickets and lanes, and saves a few milliseconds for a step that has slept for days. |
| **Keep the modules, and link when a step first needs the program** | Built. Programs over 32 MiB, or over a thirty-second of the memory, stay linked and are refused as before. |

## What the simple version would have got wrong

- A step that is prepared waits in a convoy or a series, with hundreds of others. Had each linked its program then, the cache's
  limit would have bounded nothing. A step links when it runs, and a paused one counts its program while the cache is crowded.
- The backstop runs a suspect's step in a forked process. A lock that another thread held at the fork would hang the step, and
  its agent would be blamed. So the cache only tries its locks, and a step that meets one links a copy for itself.
