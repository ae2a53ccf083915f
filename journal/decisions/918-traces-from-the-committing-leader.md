# The leader that commits a launch's end sends its trace

**Problem.** A launch that ends is to reach an OpenTelemetry collector at most once, and a dead collector must delay nothing.

| option | |
|---|---|
| Each node reads outcomes from a stored cursor | It loses nothing, but needs a record for each export, and a new leader could still repeat one. |
| The leader that proposed the end tells its host when that commits | Chosen. Only one leader can do so, and no state is added. A leader that is deposed just then sends nothing. |

A record that is rebuilt after a loss is not sent, because the lost home may have sent it.

The types are those of `opentelemetry-proto`, with `prost`. The SDK's exporter was not used: it would bring a second HTTP client, and we need our own count of dropped spans. The request goes through the
connection code of outside services, so HTTPS and the host's certificates work as they do there. These choices were made by reasoning, and nothing was measured.
