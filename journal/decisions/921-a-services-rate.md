# 921. A rate is a number of turns, which are not replicated

## The problem

Nothing kept 600 calls within a limit of 50 a second. The service counts arrivals, in any second, while the leader only grants attempts. Between the two lie a commit and a connection.

| option | verdict |
|---|---|
| A token bucket | It allows the bucket and the rate in one second, and attempts that wait for a connection arrive together. |
| The times of the last `rate` grants | Right for grants. After an outage of three seconds, three seconds of grants would arrive at once. |
| A turn until a second after the answer | Exact, but a service that takes 1 s to answer gets half of its rate. |
| **A turn until a second after the answer, or after 0.1 s since the request left** | Chosen, with even spacing. It is exact for a service that sees a request within 0.1 s. |

Only the last was built. These are 600 `GET`s at a rate of 50, from three places through `at=`, on three nodes of a debug build on a loaded machine. The service's own clock counted them.

| | most in any second | first to last |
|---|---|---|
| The service answers at once | 50 | 12.2 s |
| It answers after 1 s | 50 | 13.4 s |
| The leader is frozen for 4 s | 50 | 15.8 s |
| The leader is killed | 50 | 13.9 s |

## A failover

Recording each grant's time would let a new leader go on at once, but not tell it when those requests left. Instead it waits 1.5 s. Every attempt needs a commit before it leaves, so an old leader that is cut off grants nothing.
What it had been granted, and has not sent yet, is the one exception.

## `retry_on`

The host judges a status, by the binding under which the request left. If the leader did, binding the name to another service could make a 503 that had an effect pass for one that had none.
`Retry-After` is stored with the call, so a failover does not shorten it. It holds back only that call.
