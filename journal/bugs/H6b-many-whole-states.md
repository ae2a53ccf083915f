# H6b. `inspect --full` of a launch with very many failed children did not return

**How it showed.** With 30,000 failed children and no fault, the command had not returned after 20 minutes. It said that a healthy node did not answer, and began again. A review of the clients found it.

**Cause.** Each state takes a commit and a trial in a child process, which is about 10 ms on a busy machine. An answer was bounded only by the size of its text, which small states never reach.
A client gives a request up after twice its timeout.

**Fix.** Once the states have taken the request's timeout, the rest keep their short form with `complete: false`, as they do when the answer is too large. `--agent` shows each of them.

**Test.** `whole_states_for_which_an_answer_has_no_time_can_be_asked_for_singly` in `crates/cli/tests/cluster/reports.rs`.

**Cost.** An answer that took between one and two timeouts used to be whole, and now needs further requests. The timeout is 128 s for the command and the Python client.
A program that uses HTTP itself gets 30 s, unless it asks for up to 600.
