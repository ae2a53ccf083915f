# 532: Which failures can pass

## The problem

The drivers tried again after anything that looked like a fault. Some such failures come from the request itself, and come every time (CN8, CN10, OU2). But raising one that a fault has caused would let the program see the fault.

## The options

A limit on all tries would fail programs in a long outage. Sorting errors by their kind does not work either: a garbled response, or a session that the server ends, may be either. So each case needs evidence.

| failure | it is the program's if |
|---|---|
| A lock timeout | It came sooner than ours would, or the transaction's setting is not ours. |
| No answer to a statement | A second connection shows the server at work on it for longer than the timeout. |
| The server ends the session | It does so 24 times in a row, over 13 s or more, while it takes new ones. |
| An invalid HTTP response | It breaks at the same byte, with the same error, 12 times in a row. |

We first meant to cancel a late statement. But a node that wakes from a pause finds every statement late, and would give healthy ones 57014. Asking the server has no such flaw.

We also counted responses that merely end early. But an outage can cut each one just after its head (TE7), so those are tried without limit.

A late commit is cancelled only in users' triggers, and never if it has written to a foreign server, which might commit all the same.

Common clients accept an HTTPS response that ends with neither a length nor `close_notify`. It may have been cut short, so we raise rather than risk a wrong answer.
