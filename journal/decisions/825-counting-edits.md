# 825. Counting edits

## The problem

`retry --code` keeps an agent's values. A correction that changed `total = 500` to `50000`, and its reader to `total // 100`, gave 5 where both versions give 500 ([TF6](../bugs/TF6-reused-names.md)).
No name had changed, so none of the searches for renamings ([640](640-what-an-agent-may-have-stored.md), [761](761-what-shows-a-renaming.md)) could see it. Each of them had mended the one before, and the manual listed 18 reasons for refusal.

## The options

| option | outcome |
|---|---|
| One more search, for a store and a read of one name that both change | Not built. The reader may be of another name, or two steps away. |
| Take only edits to code that cannot have run | Sound, but no bug in a loop's body could be mended after the first round, and that is the usual case. |
| **That, or one changed statement with the same stores; the rest with `--keep-values`** | Chosen. If nothing else changes, no reader takes the old values in a new way. |

Within that:

- **Sources are compared, not ops.** Each release's compiler writes other ops for one source, and a stored program has its source. The compiler lists the statements, so the machine needs no parser.
- **An edit is judged by whether the agent may have come to its place in the old code.** Asking what a fresh run of the new code would have run misses a `return` that is added to a branch: that no longer leads to the wait.
- **A top level has always run, but runs again.** Counting all its edits would refuse any new constant. Counting what a top level may call would make all of `main` count in a file that ends with `if __name__ == "__main__"`.
  So a definition counts if the two builds leave a value differently that the agent may have used.
- **A module's members count once something names them.** Before, `import parts` made every function of that file count as run.

Two first attempts were wrong, and the older tests showed it.

- One statement can change a writer and its reader at once: with `QTY = 0` made 1, `SUMS[QTY] = 5` and a later `SUMS[QTY]` gave 0. A key that the source gives is therefore one of the names (`stored_keys.rs`).
- A frame was taken to stand in the statement that the comparison paired with its own. With `--keep-values`, a new and equal call before it got that pairing, in one of the 100 random programs. After an edit, the calls' order or their neighbours must now agree too.

## What it costs

Of the 360 random corrections in `edits.rs`, none of which changes what the agent has done, 143 go on and 217 are refused. More than half went on before. Adding a line to a loop's body after its first round now needs the flag.
A closure's variable can no longer be renamed, and the objects of an older library are no longer converted.

One changed statement can still mix two meanings, as a `SCALE` does that both a writer and a reader use. [UF1](../bugs/UF1-one-edit-with-two-effects.md) has closed that for constants.

In 2,500 random programs with several edits each, 566 retries were taken without the flag, and all gave the result of a fresh run.

Nine files went: the searches for renamings, renumberings, moved state, crossed statements and rival branches. The checks of defaults, first values and replaced functions stay, because one changed statement can cause each of those.
