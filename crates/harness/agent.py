"""The fault harness's agents. They report what they saw, and leave the judging to the checker."""

import hashlib
import json
from waypoint import go, here, me, now, randbytes, random, rebind, receive, ref, send, sleep, spawn, travel


def main(table, plan):
    job = plan["job"]
    if "tour" in job:
        return tour(rebind(table), plan["id"], plan["variant"], **job["tour"])
    if "fanout" in job:
        return fanout(rebind(table), plan["id"], plan["variant"], **job["fanout"])
    if "nap" in job:
        return nap(plan["variant"], **job["nap"])
    return relay(plan["variant"], **job["relay"])


def now_us():
    return int(now() * 1e6)


def nap(variant, sleep_ms, timeout_ms):
    """It does not read the clock before its sleep, because a sleep carries the last reading forward."""
    sleep(sleep_ms / 1000)
    woke_us = now_us()
    try:
        receive(timeout=timeout_ms / 1000)
    except TimeoutError:
        return {"variant": variant, "woke_us": woke_us, "timed_out_us": now_us()}


def tour(table, launch, variant, stops, cargo_bytes, finish):
    """Writes to a cell after each `go`, refused or not, and prints what it saw in the same step."""
    cargo = randbytes(cargo_bytes)
    digest = hashlib.sha256(cargo).hexdigest()
    visits = []
    for step, stop in enumerate(stops):
        left_us = now_us()
        verdict = go(stop["place"])
        key = stop["key"]
        visit = {
            "variant": variant,
            "place": here(),
            "refusal": None if verdict else verdict.reason,
            "left_us": left_us,
            "arrived_us": now_us(),
            "dice": int(random() * 1e9),
            "found": {"count": table.add(key + "/count", 1) - 1, "tag": table.get(key + "/tag")},
        }
        table.put(key + "/tag", f"{launch}/{variant}/{step}")
        print(json.dumps(visit))
        visits.append(visit)
    assert hashlib.sha256(cargo).hexdigest() == digest
    if finish == "raise":
        raise LookupError("as planned")
    while finish == "linger":
        sleep(0.2)
    return visits


def member(table, key, route, cargo_bytes):
    """Counts its own visits in each place's table, and changes a little of its cargo at each."""
    cargo = [randbytes(cargo_bytes // 8) for _ in range(8)]
    digests = [hashlib.sha256(part).hexdigest() for part in cargo]
    counts = []
    for step, place in enumerate(route):
        travel(place)
        counts.append(table.add(key, 1))
        part = step % len(cargo)
        assert hashlib.sha256(cargo[part]).hexdigest() == digests[part]
        cargo[part] = randbytes(8) + cargo[part][8:]
        digests[part] = hashlib.sha256(cargo[part]).hexdigest()
    assert [hashlib.sha256(part).hexdigest() for part in cargo] == digests
    return counts


def fanout(table, launch, variant, route, cargoes):
    """Many agents at once. Each begins at another point of the route."""
    members = []
    for n, cargo_bytes in enumerate(cargoes):
        turn = n % len(route)
        members.append(spawn(member, table, f"fanout/{launch}/{n}", route[turn:] + route[:turn], cargo_bytes))
    return {"variant": variant, "counts": [each.join() for each in members]}


class Ledger:
    """A server that moves in the middle of some of its calls."""

    def __init__(self, route):
        self.route = route
        self.callers = []

    def note(self, sender):
        self.callers.append(sender)
        if len(self.callers) % 2 == 0:
            travel(self.route[len(self.callers) // 2 % len(self.route)])
        return len(self.callers) - 1

    def read(self):
        return self.callers


def sender(number, route, calls_every, receiver, ledger):
    serials = []
    for step, place in enumerate(route):
        travel(place)
        send(receiver, [number, step])
        if (step + 1) % calls_every == 0:
            serials.append(ledger.note(number))
    return serials


def relay(variant, route, senders, calls_every, dead_letters):
    """Senders, their receiver and a server, all on the move."""
    ledger = ref(Ledger(route))
    children = [spawn(sender, n, way, calls_every, me(), ledger) for n, way in enumerate(senders)]
    deaf = spawn(travel, route[-1])
    for letter in range(dead_letters):
        send(deaf, letter)
    received = []
    for count in range(sum(len(way) for way in senders)):
        received.append(receive())
        if count % 3 == 0:
            travel(route[count // 3 % len(route)])
    serials = [child.join() for child in children]
    return {"variant": variant, "received": received, "serials": serials, "callers": ledger.read()}
