# LA3. A UTF-16 stream with no byte order mark was read as garbage

**How it showed.** CPython raises `UnicodeError`, and the program tries another encoding. Waypoint gave other characters.

An independent tester (a model) found it.

**The cause.** Our incremental decoder assumed little-endian, as `bytes.decode` does.

**The fix.** It raises CPython's error. Random programs about coders and streams then showed these, which are fixed too:

- The buffered classes of `_pyio` read, write and seek at other moments than CPython's C ones. `io/buffered.py` replaces them.
- A text wrapper wrote through at once, and its `newlines` and `readlines(hint)` differed.
- A coder's state left out whether it had seen the mark.
- A `StreamReader` of an East Asian encoding overlooked a character that was cut off at the end.
- `pickle` raised another error for a local function, and cut long lists, dicts and sets into other batches.

`json.dump`, and flushing a compressor, were `Unsupported`. The second stopped every text wrapper over a `GzipFile`. Both work now.

**The tests.** `tests/oracle/twins.py`, which five tests in `crates/conformance/tests/agents/oracle.rs` run, `tests/language/json/dump_in_pieces.py`, and the case `stream-without-a-mark`.

**What it cost.** Each flush of a compressor compresses its input again from the start.
