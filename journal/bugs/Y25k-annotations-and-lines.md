# Y25k. A postponed annotation lost brackets that mattered, and a running frame's line stood still.

Who found it was not recorded.

| how it showed | the cause | the fix | the test, in `tests/language` |
|---|---|---|---|
| After `from __future__ import annotations`, `get_type_hints` took `int \| (str if WIDE else bytes)` for `bytes`. One that spanned lines raised `SyntaxError`. | Only a binary operator got its brackets back. | Precedence decides, and text of several lines is bracketed. | `standard/annotations_keep_their_meaning.py` |
| `frame.f_lineno` gave the line at which the frame was taken. | A frame is a snapshot. | The program's own files get the current line of a frame that is still running. | `function/line_of_a_running_frame.py` |

**What it cost.** Such a read of `f_lineno` takes time in proportion to the depth of the stack. So the library's reads still get the snapshot's.
