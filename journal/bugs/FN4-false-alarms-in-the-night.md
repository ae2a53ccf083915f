# FN4. The night raised false alarms

- **Found by** [the full night of release 0.4](../decisions/1100-the-full-night-of-release-0-4.md).
- **How it showed.** The launcher said 556 times that a depot might be "short of memory or disk", and none was. At four ordinary restarts, `peers_one_way` told the operator to check the network.
- **Cause.** A registrar knows only that a home takes no launch now, and its message guessed why. The client reported each place that had been busy for a second, although that is how a cluster paces a stream.
  A restarted peer is heard a moment before it hears, and a poll that fell into that moment reported it, since it had been unreachable at the poll before.
- **Fix.** The message names no cause, and points to `waypoint stuck`, which knows it. While other launches of the stream are being taken, a busy place is reported only after a minute. The Python client already counted by the stream.
  A peer is reported only if it was heard and unreachable at two polls in a row.
- **Tests.** `client/src/route.rs`: `a_busy_place_is_no_news_while_its_stream_moves`. `server/src/logging/event_log.rs`: `a_peer_that_dies_and_restarts_is_not_taken_for_deaf`.
- **Cost.** A real one-way link is reported up to a second later.
