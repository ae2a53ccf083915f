# 640. What an agent may have stored

## The problem

[Entry 550](550-pairing-old-and-new.md) pairs state by its name. Three corrections still ended `done` with a wrong result ([TF6](../bugs/TF6-reused-names.md)): a renamed key,
a renaming whose old name is used again and whose lines are rewritten, and a new first value for a global that the agent had set back to the old one. In each, the image does not show what the agent did.

## The options

| option | outcome |
|---|---|
| Record in the image that a global was assigned | Not built. Agents that are already held have no such record, a node of ca691e6b would drop it, and keys would need one too. |
| Refuse every edit of code that may have run | Not built. It refuses each fix in a loop's body, which is the usual repair. |
| Refuse a new first value for every global that some function assigns | Rejected in 550. It refuses `total = 0` in place of `total = "0"`. |
| **Work out from the frames which stores may have run, and judge only those** | Chosen. It needs no format, so it works for the agents of both releases. |

An op may have run if it leads to where a frame stands, or is in a function that such an op can reach. For a child, a message or a result, any op may have.

A `+=` or a `-=` that leaves a first value unchanged would leave any other unchanged, so it does not count. Nor does the assignment of another constant, or one to `self` in `__init__`.

Of the 627 retries in `random.rs`, which often rewrites `a = ...` as `b = ...`, 373 were accepted and now 350 are.

## What stays a judgement

No rule can tell a renaming from an edit beside a new statement: `A.append(x)` may become `B.append(int(x))` and `A.append(str(x))`. We take the new store that resembles the old one most, and a tie keeps the name.
Keys count only if a string of the source makes them. A number, a member of an enum, or a key that is computed in another way is like any other value that the agent has already computed.

## What failed

- Blanking only the store's own name let `a, b = 100, 7` become `b, a = 100, 7`, because the other name made the two candidates tie.
- Counting `self.rate = 17` in `__init__` refused a corrected setting of a top-level instance. The seeded test showed that in 4 of 360 corrections.
- Looking for a renaming only if the old global still existed missed one that also moved to another file. The seeded test showed that once.
