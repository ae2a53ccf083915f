# C23. The console showed a result other than the one that was returned

**How it showed.** A review of the clients found it. The console showed the result `{"z":1.0,"10":2,"9":-0.0}` as `{"9":0,"10":2,"z":1}`.

**The cause.** The page parsed the result, and wrote it out again. JavaScript has one type of number, and puts keys that look like integers first. Large integers were kept, but only by a feature that not every browser has.

**The fix.** The page takes the result from the text of the node's answer, and only indents it (`jsonAt`, in `crates/server/console/format.js`).

**The test** is `test_a_result_is_shown_as_it_was_returned`, in `tests/console/test_console.py`. It has large integers too.

**What it cost.** The page scans an ended launch's answer a second time, up to the end of what it shows of the result.
