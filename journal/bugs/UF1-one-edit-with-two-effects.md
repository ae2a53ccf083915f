# UF1. One edit with two effects got past `retry --code`

## How it was found

An independent tester (a model) wrote 86 corrections from the manual, held an agent for each on a real node, and compared the result with what CPython gives for both versions.
It did so with agents of this release, of 0.3 and of 0.2. Of the 45 that were meant to mislead, 26 were taken and gave a result that neither version gives.

| cases | the correction | now |
|--:|---|---|
| 14 | It changes one constant, key, attribute or import, which a line that has run and a later line both read. | A changed value counts as an edit of each line that reads it (`readers.rs`). |
| 3 | It only puts top-level assignments in another order, or adds a function that registers itself. Neither counted as an edit. | The same check sees the values that they change. |
| 5 | A new function hides a builtin, an older function or an inherited method, and so changes a reader for free. | Such a function counts as an edit, whether or not the name has been used yet. |
| 2 | A function's two local functions of one name change places with a call. | Namesakes in a function are compared in order. |
| 2 | It changes one statement of a function that both a writer and a reader call. | Taken until [PY3](PY3-an-edit-of-a-shared-function.md) was fixed. |

Refusing the last kind would refuse a fix to any helper that has two callers, which is the plain case of "one changed statement".

Counting every reader of a constant would have refused ordinary fixes: a limit that an error's message also shows, a dict that gains the missing key, and one entry of a dict of settings.
So a message does not count, nor does a subscript of a dict that has only grown, and literal keys and attributes are followed.
A second reading found two more. `row['rate']` counted as a reader of `CONFIG['rate']` although the agent had never touched `CONFIG`, and a new method counted as hiding that of an unrelated class.

## Refused for no reason

- All code after a loop counted as run once the loop was in its second round. Only a frame outside every loop gave a function a last line.
- `report` counted as run in `report(work())` while `work` waited, because its name had been loaded.

Still refused without `--keep-values`: two edits after a loop inside another block, such as a `with`.
