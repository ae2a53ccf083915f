# 1041. A request in transit

## The problem

The claim of the leader's consent was taken for the end of an attempt. But a large request takes seconds to send (DN7), and a small one waits in the kernel while the network is down (DN3).

## The rule

A request is *in transit* from its claim until its bytes are acknowledged, it is answered, or its connection is reset. It keeps its turn of the rate for that long. A kill or an unbinding cuts it off, and waits for the reset. An attempt that ends with no answer resets its connection too.

The driver asks the kernel for the unacknowledged bytes every 15 ms, so a quick call never asks. That needs one `unsafe` call, which no library that we use wraps. On other systems than Linux, a request counts as delivered once it is written.

| option | |
|---|---|
| Keep the turn until the answer. | Simple, but a service that takes 1 s would get half its rate. |
| Let a deadline cut a request off, and raise `TimeoutError`. | A service may act on part of a request. |
| Let a leader that steps down cut off all its requests. | A rolling restart would put calls in doubt. It cuts off only the `GET`s of a rate, whose answers nobody wants. Its host reports the others as `InTransit`. |
| Let a grant expire after a fixed time. | A slow disk or a distant service would then never get a request. The driver asks instead whether its process has been paused. |

## What is left

A process that is frozen between that question and its write still sends when it wakes. A service whose kernel has a request may be slow to notice it, which no client can see.
