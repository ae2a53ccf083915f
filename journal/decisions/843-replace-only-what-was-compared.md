# 843. A launcher is replaced only as far as it was compared

## The problem

If a place was silent, a repeat compared itself with what the keepers knew ([entry 720](720-fingerprints-of-inputs.md)). A killed launcher's last launches were elsewhere, so another input stood for it, and `results --wait` exited 0 (KN12).
Reading the code showed a second cause. The repeat claimed to stand for as many launches as it had itself, so a launch of the namesake's that arrived after the comparison was covered unseen.

## The design

Without an answer from every place, a repeat replaces none. With one, it names the attempt whose count it has compared, so any later launch raises the namesake's attempt above that.
A namesake without a fingerprint is compared by its first id only. `crates/model` has the comparison, and the flaw `NoLimit`.

| option | why not |
|---|---|
| Wait for the silent place | `launch` would hang although all its lines are durable. |
| Go by the keepers, but only up to their count | It is safe, and has fewer false alarms. But it is a second path for a rare case. |
| Replace no launcher that lacks a fingerprint | Tried. The dead launchers in the saved clusters of 0.1 and 0.2 could then not be repeated by their own input, and the tests of released data failed. |

## Wrong guesses in the model

With the count in every report and the comparison as its own step, the checker took 8.8 GB in 19 s. With the count only in launches, the largest pair has 1.1 million states.
The first property forbade any printed launch that the repeat lacks. The checker showed one that arrives between a reader's gathering and its closing. That launcher was silent and is closed, like one that never read the line. So the property speaks of what the reader has seen.

## What remains

A launcher that gave nothing but its name, as those of 0.1 did, is repeated by that name. What a dead launcher never read cannot be compared.
