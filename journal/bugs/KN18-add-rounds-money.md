# KN18. A plain `add` rounded an exact amount

**How it showed.** 1234567890123.4567 plus 1 was stored as 1234567890124.4568.

An independent tester (a model) found it.

**The cause.** Without `decimals=True`, `field`, `min` or `max`, both numbers became floats.

**The fix.** A client's `add` is always exact. An agent's is exact unless the row is written as a float would be, so that an agent's own floats still add as in Python.

**The tests.** `crates/place/tests/transcripts/items.rs`.

**What it cost.** A client's 0.1 plus 0.2 is now 0.3.
