"""Many agents at once. Each counts its own visits at each place, and changes a little of its cargo there."""

from hashlib import sha256

from waypoint import randbytes, rebind, spawn, travel

visits = rebind("visits")


def member(key, route, cargo_bytes):
    cargo = [randbytes(cargo_bytes // 8) for _ in range(8)]
    digests = [sha256(part).hexdigest() for part in cargo]
    counts = []
    for step, place in enumerate(route):
        travel(place)
        counts.append(visits.add(key, 1))
        part = step % len(cargo)
        assert sha256(cargo[part]).hexdigest() == digests[part]
        cargo[part] = randbytes(8) + cargo[part][8:]
        digests[part] = sha256(cargo[part]).hexdigest()
    assert [sha256(part).hexdigest() for part in cargo] == digests
    return counts


def main(name, route, cargoes):
    members = []
    for index, cargo_bytes in enumerate(cargoes):
        turn = index % len(route)
        members.append(spawn(member, f"{name}/{index}", route[turn:] + route[:turn], cargo_bytes))
    return [each.join() for each in members]
