# 842. A file with two readings is refused, and a flag settles it

## The problem

Three guesses lost data silently. Every `'` before a formula was taken for a dump's guard, which merged the keys `'+44 113` and `+44 113` (CS1). A bare name above the header was a title unless the file looked sorted (TT6).
A point was always the decimal mark, so a German `1.500` became 1.5 (PR34).

## The rules

| doubt | rule | flag | rejected |
|---|---|---|---|
| `'+44` | A dump follows each guard with U+2060, as it already did within a cell. A plain one is refused. | `--apostrophes` | Keep every plain one: old dumps would load wrong in silence. Mark the file's header: rows are copied between files. |
| `York` above the header | Refused if it would be a place below it, unless an empty line follows. | `--header-line` | More evidence from the other rows: that was the last two fixes. |
| `1.500` with semicolons | Refused. Once the mark is given, the other may separate thousands, or no flag could give 1500. | `--decimal-point`, `--decimal-comma` | Judge by other cells: a load is a stream, so the answer would depend on their order. Refuse it with tabs too: those say nothing of the locale. |

`results --csv` keeps its plain apostrophe, since scripts read it and nothing loads it. No dump writes a places file, so there a plain apostrophe is text.

Testing every text of five awkward pieces shows that a guarded cell has one reading. Reading the loader also showed that the empty key, and a field with an empty name, did not come back from a dump. They do now.
CSV still has no types: a field is text or, with `--numbers`, a number.

## Smaller fixes

`backup s3://…` made a folder called `s3:` (US21), so each path that a command writes now refuses a scheme. The guide's timer at 01:00 skipped a night in March (PR30), and is now in UTC.
