# 152. Binary operators follow CPython's structure

## The problem

Six small programs silently differed from CPython. In five, an operator took a shortcut for a subclass of a built-in type, and missed
a special method. The code began from the language reference's rule, and had gained an exception for each earlier report.

To see the whole kind we ran two matrices under both interpreters. One had 14 operators on every pair of 165 operands: 20 values, and
subclasses of each with one special method. The other had about 220 other uses of one operand.

| | uses | differed at f37bc3b1 | after the rewrite | after single fixes |
|---|--:|--:|--:|--:|
| operators | 381,150 | 5,491 | 212 | 4 |
| other uses | 121,644 | about 970 | 44 | 4 |

## The choice

Five more exceptions would have fixed the five programs. We instead wrote `interpreter/arithmetic.rs` in CPython's own shape: a class
has one handler for an operator, and sequences have none for `+` and `*`, and come last. Each old exception follows from that.
`tests/oracle/subclasses.py` samples both matrices in every run.

Three of the last eight, which order a `memoryview`, were fixed after that count. In one, `memoryview(b) == a` calls an `__eq__` of a
subclass of `array` that CPython skips. Four raise another class of error for nonsense, such as `bisect` on a dict.

## Sharing in messages

In the sixth program a message held a top-level `deque` and an iterator over it. The deque went by name, and its inner list by value.
Copying deques always, as lists are, would have fixed that one program. But any top-level instance and a part of it had the same fault.
So the parts of an instance that goes by name now go by name too. And where the receiver puts its own object in place of an equal copy,
it does so for the copy's parts.
