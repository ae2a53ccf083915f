# `id`, `bytearray` and `memoryview`

Libraries use `id` to find cycles and to build hashes, and they use `bytearray` and `memoryview` for anything binary. All three were `Unsupported`.
Only the chosen designs were built. The others were rejected by reasoning.

## Where an id is kept

An object's address changes at every hop, so its id must be stored somewhere.

| option | |
|---|---|
| A field in every object | Every object and every image would grow, though few objects are ever asked for an id. |
| A hidden attribute | Only instances have attributes, and `copy.deepcopy` asks for the ids of lists and dicts. Asking would also make a restored object dirty. |
| **A table beside the heap, and a counter** | An agent that never asks has neither, and its image is unchanged. The table is read whole at each restore, so an agent with very many ids pays at every hop. |

A frozen object cannot take its id from the agent's counter. A message names such an object and does not copy it, and a hash that one agent stored in a dict must
be right for the agent that receives the dict. So its id comes from its module's name and its position there, unless its top level had already asked for one.

A message carries hashes and no ids. The receiver gives the object a new id when it is first asked for one, because the sender's could clash with one of its own.

Numbers and short strings are not objects. Their ids are 61-bit digests of their contents, so two of them could in principle be equal.

## Resizing a buffer that has a view

CPython raises `BufferError` if a `bytearray` is resized while a view of it exists. It knows that from reference counts, and we have none.

| option | |
|---|---|
| Refuse until every view is released | `bytes(memoryview(buffer)[:n])` followed by `del buffer[:n]` is common, and works in CPython. It would fail here. |
| Trace the heap at each such resize, to see whether a view is alive | It is exact, but that same loop would take time in proportion to the whole heap at each turn. |
| **Allow the resize, and make any later use of the view `Unsupported`** | A later use proves that CPython would have raised. A program that expects `BufferError` and never touches the view again differs, and the reference lists that. |

## One view for `bytes` and `bytearray`

`View::Bytes` covers both, so every native that took `bytes` takes a `bytearray` without a change. The shared methods run the code of `bytes` and copy their
results. That costs a second copy, and saved a third version of some forty methods.

## Results

Each method of CPython's test files was run as a program of its own, if it passed that way under CPython. These sets were not held out: two failures were fixed.

| file | pass | `Unsupported` | fail | what fails |
|---|--:|--:|--:|---|
| `test_complex` | 28 | 0 | 0 | |
| `test_bytes` | 84 | 6 | 4 | the wording of two errors, `id(b * 1)`, and the class of what `__bytes__` returned |
| `test_memoryview` | 87 | 6 | 9 | all expect garbage to be collected at once |
