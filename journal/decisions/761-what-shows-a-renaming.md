# 761. What shows a renaming

## The problem

[Entry 640](640-what-an-agent-may-have-stored.md) judged a renaming by how much two stores resemble each other. That missed some ([TF6](../bugs/TF6-reused-names.md)), and saw one where there was none ([TR6](../bugs/TR6-harmless-corrections-refused.md)).

## The options

| option | outcome |
|---|---|
| Take a number for a key wherever a string is one | Not built. Every corrected amount would look like a renamed key. |
| Refuse every redirected store in a loop | It was the rule. An image cannot show which branches earlier rounds took, but the same holds for every other fix of a loop's body, and those are accepted. |
| **Ask what a renaming must do: change every store of a name, and its reads with them** | Chosen, beside resemblance. |

- If a line differs only in reading another name, or nothing reads the old one any more, and the stores of both names were edited, that is a renaming, however little those resemble each other.
- If an index, a numeric key or an enum's member changes in the same way in a store and in a read, that is one too. An item's position in a tuple or a list counts as its index.
- If another branch of the function still stores under the old name, and the new name was already in use, it is none.

Resemblance still decides where no read has changed, as when the result is `vars(it)`.

## What failed

- Requiring that the new name had no edited store of its own missed a renaming onto a name that was in use. The seeded test showed that in 4 of 360 corrections.
