"""The record of a run: one JSON object a line, each with its `event` and the time `t` at which it was written."""

import collections
import json
import threading
import time

now = time.time  # Agents read the same clock through `now()`.


class History:
    def __init__(self, path):
        self._file = open(path, "w")  # noqa: SIM115 (`close` closes it)
        self._lock = threading.Condition()
        self._counts = collections.Counter()

    def write(self, event, **fields):
        line = json.dumps({"event": event, "t": now(), **fields}, separators=(",", ":"))
        with self._lock:
            if not self._file.closed:
                self._file.write(line + "\n")
                self._file.flush()
            self._counts[fields.get("role") or event] += 1
            self._lock.notify()

    def wait_for(self, counts, timeout_s):
        """Waits until there are so many events of each kind."""
        with self._lock:
            self._lock.wait_for(
                lambda: all(self._counts[kind] >= it for kind, it in counts.items()), timeout_s
            )

    def close(self):
        with self._lock:
            self._file.close()


def read(path):
    """The events of a history by kind. Commands and requests are listed under their `role`."""
    events = collections.defaultdict(list)
    with open(path) as file:
        for line in file:
            event = json.loads(line)
            events[event.get("role") or event["event"]].append(event)
    return events
