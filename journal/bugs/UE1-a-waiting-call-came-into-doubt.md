# UE1. A call that waited for its service came into doubt

## How it was found

`released::holds_calls_and_tokens_go_on_whether_or_not_the_upgrade_is_finalized` failed once on an idle machine: it "gave up waiting until both calls arrive", and did not say how many had.
A call might have been late, lost or sent twice, or another test might have had the port.

The test starts five nodes on saved data in which two `POST`s wait for a service that is down. It kills them all, starts them again, and then starts the service. A script did the same in a network namespace of its own, and recorded the requests and the outcomes.

| when the nodes were killed | runs | failed |
|---|--:|--:|
| within 0.3 s of `status --wait-healthy` | 95 | 0 |
| within 1.2 s of their start | 160 | 1 |

In the failed run no request arrived, and the agent had failed with `InDoubt`, "its node stopped answering". So nothing was sent twice, and the port was not the cause. The log of the run that failed in CI is gone, so this is a cause that gives its symptom, and not proof that there was no other.

## The cause

A leader marks a call before it connects, and takes the mark away if it cannot connect. After that it only probes. But each new leader began by believing that the service was up, so it marked the waiting calls again.
If it died within those two commits, the next leader found a mark, and had to raise `InDoubt`. That is safe, but needless: the service had been down all along. Leaderships move for some time after a start, which is when the test kills the nodes.

## The fix

A new leader probes before it marks a call that it has inherited, if that call may be sent only once. It costs such calls one connection's time after a failover. The test's load and timing are unchanged. It now says what arrived, and also checks that neither call came twice.

Marking only once a connection stands would also cover the first attempt of an outage. It would put a commit between connecting and sending on every call, so it was not built.
