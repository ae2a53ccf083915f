# CO1. A held key cancelled a whole batch

**How it showed.** It was found by an independent tester (a model). With the focus on Cancel in a batch of held launches, holding Enter raised the question and answered it.

**The cause.** A redraw reuses elements, so the focused Cancel button became Yes, and the key's next repeat pressed it.

**The fix.** The focus moves to the question's text. Every button of Retry and Cancel ignores a repeated key and the second half of a double click.

**The test** is `test_a_held_key_or_a_double_click_answers_no_question`, in `tests/console/test_misleading.py`.

**What it cost.** From the keyboard, Yes takes a Tab first.
