# The documents as a manual

## The problem

`ARCHITECTURE.md` had grown to 31 KB, a third of it names of functions. The changelog listed its breaking changes by topic, among the features, so nobody could tell what to do first.

## What was chosen

| question | chosen | instead of |
|---|---|---|
| Where do the walks through the source go? | `docs/internals/tour.md`, with the diagrams' numbers. | Each crate's `lib.rs`. A hop crosses four crates, so none could tell it whole. |
| How is the changelog ordered? | By who must act, with the steps of the upgrade first. | By topic. |
| Where do figures stand? | In `docs/performance.md`, which `benches/all` prints. Older ones moved to [144](144-measurements-before-the-first-release.md). | Beside each limit, where they had gone stale. |

A script compared every link, path, function, command and flag in the documents with the tree and with `--help`. It found three that were wrong.
Reading found worse: two pages still said that a replica which returns late restores outcomes, which [141](141-two-copies-of-an-outcome.md) had ended.

## Repeated and old code

A search for runs of six lines that repeat, in the code added since `f37bc3b1`, found 55 pairs that match to the letter. Most are the frozen copies in `place/src/legacy/v10/`, which must not follow the live types.
Those of the others that we read are signatures, lists of fields, and examples that must each stand alone. None was worth a shared function.

Three aliases for old option names of the test tools were removed. All other code for the first release reads what it stored, and stays.
