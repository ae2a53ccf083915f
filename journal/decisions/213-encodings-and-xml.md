# Encodings, XML and compressed streams

## The problem

Agents could not read EBCDIC, Shift JIS, XML, or a file from `gzip.open`.

## Choices

| question | chosen | the other way |
|---|---|---|
| Encodings | 158 KB of tables, made from CPython's own codecs. | `encoding_rs` follows the web, whose tables differ from CPython's. |
| XML | `pyexpat` in Python, so that a handler can hop. A mistake whose message we are not sure of is `Unsupported`. | A crate's errors and pieces of text are not expat's, and its state cannot be saved. |
| `max_length` in `zlib` | Decompress again from the start, which is quadratic. | Saving the decompressor's state. Not built. |

## What the tests found

`tests/oracle/formats.py` compares all three with CPython. Once, we also gave 30,000 documents, most of them damaged, to our parser and to expat. That showed CDATA arriving in other pieces, which is fixed.
Now 9,326 are refused and one differs: when a piece of input ends in `]`, expat reports that bracket in a call of its own. The text is the same.

## What is left

Document types, EUC-KR, GB 18030, ISO 2022, exception groups, and packages that open their data by its path.
