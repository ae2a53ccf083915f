# L8c. The console did not say that lines may be missing from an output

**How it showed.** A review found it. A launch that had lost a child was shown with its output, and with no sign of its outcome's `output_incomplete`.

**The cause.** [L8b's fix](L8b-the-last-lines-of-a-lost-child.md) added that field to the API, the command and the Python client, but not to the console.

**The fix.** The launch's page has the warning that the command gives, also if no line has survived.

**The test** is `test_it_says_when_lines_may_be_missing_from_an_output`, in `tests/console/test_console.py`.

**What it cost.** Nothing.
