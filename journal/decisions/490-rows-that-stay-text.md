# Rows that stay text until they are used

## The problem

A scan made every field of every row, so a program that read wide rows paid mostly for fields that it never touched ([journal 380](380-the-machines-share-of-a-money-visit.md)).

## Choices

| way | |
|---|---|
| Store rows in a binary form | Every client's read would need a conversion, and stored rows a migration. Not built. |
| Look at nothing until a field is touched | A client may store a key twice, or escape it, so a lookup would have to pass over the whole row anyway. A row's errors and its size would also show late. Not built. |
| **Check and measure each row, and make nothing** | The scan pays what it paid before, so making a field later is free and cannot fail. |

A row is compared with the layout of an earlier one, one field of 32 rows at a time. What fits no layout goes to the general reader.
`row[name]`, `get`, `in` and `itemgetter` make one field. Any other use makes an ordinary dict, and an image holds only those.
`tests/agents/scans.rs` holds results, fuel, images and the memory limit to those of ordinary dicts, on random rows.

## Results

Each time is the least of eight alternating runs of `1b833eff` and the first commit with unread rows, on a busy host, with the profile `quick`.
Single runs took up to half as long again.

| µs for 200 rows | before | after |
|---|--:|--:|
| a scan of 6 fields | 14.1 | 7.8 |
| with 2 integers touched | 20.5 | 13.3 |
| valued as money | 32.2 | 27.5 |
| with every row made whole | 21.9 | 21.3 |
| 26 fields, valued as money | 88 | 43 |
| with every row made whole | 78 | 78 |
| 20 of those in a nested list, valued as money | 250 | 111 |
| with that list touched | 235 | 230 |

So an untouched field costs 4 ns, where it cost 14. **In a nested list it still costs 21 ns**, because a layout has only a row's own fields.
In a later set of eight runs, narrow rows that were made whole took 13% longer than before.

**The roofline of 500 instructions a row is missed.** A money visit went from 909,000 instructions to 764,000, which is 3,900 a row.
The inner loop has 830 of those, passing over fields 400, making three 350, keys and pairs 270, two decimal operations 250, and finding and calling `fromisoformat` 490.

## What failed

- At first a row kept only each field's offset, and a touch parsed from there. That took 210 instructions, so the night's rows gained nothing: 895,000 against 923,000.
  Noting each value's form and length while passing it brought a touch to 110.
- Making whole rows was at first twice as slow as before: 173 µs against 86. Each object went through three calls by value, and each copy stalled the processor.
- Emptying a heap's slots by collecting them in place as `ManuallyDrop` was meant to cost nothing. It took 17,000 instructions, and `drain` takes 9,000.
