# CN9. A value that was read and written back changed

**How it showed.** A JSON `[]` became `{}`, and the time 24:00 became 00:00. Going through the types found more: a JSON `"7"`, an interval's months, an array's bounds, arrays of JSON, and large integers in a list with floats.

An independent tester (a model) found it.

**The cause.** An empty list was sent as the text of an array, which is valid JSON too. The other values do not fit Python's types, and were rounded to fit.

**The fix.** The driver writes a list or a JSON string for the type that the server has inferred. A value that does not fit remembers its original, or raises ([decision 533](../decisions/533-values-that-go-back-unchanged.md)).

**The tests.** `a_value_that_is_read_and_written_back_is_unchanged`, in `crates/cli/tests/cluster/sessions.rs`.

**What it cost.** Reading 24:00 raises `OverflowError`. A list that mixes floats with `Decimal`s is sent as `numeric[]`.

**What is left.** JSON's `null` goes back as SQL's `NULL`, since both are `None`. A JSON string that spells an object or a list goes back as that. An agent that an earlier release compiled keeps that release's conversions.
