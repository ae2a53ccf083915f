# 731: When only time can tell

## The problem

[532](532-which-failures-can-pass.md) asks for evidence that a failure cannot pass. Three have none: a response that ends early, a 409 to a repeat, and a conflict that a function raises. Each looks the same in a bad minute as it does for good.

## The options

| | |
|---|---|
| No limit. | A service that always states too great a length is asked for ever. |
| Give up after 12 cuts at the same byte. | Built. An outage of 25 s failed calls (TE7). |
| Give up after 24 of a function's conflicts. | Built. A lock that was held for 20 s failed an agent (TR15). |
| **Give up after 12 or more, over a long time.** | Chosen. |

For a service that is ten of its binding's timeouts, and at least a minute, so the operator can make it longer. It begins again if the service is found to be down. For a function it is a minute.
The counts are in one node's memory, so a failover also begins them again. A service that sends no head at all has not answered, and is tried without limit.

The test that had marked the first case as open wanted an end within 16 requests, which take about 21 s. No fix could meet both that and TE7, so it was replaced by one with five kinds of response that never finish.
