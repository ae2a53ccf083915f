"""Carries a scan and a growing docket between places. It trains hops, messages and waits."""

from typing import Any

from waypoint import Handle, here, me, randbytes, rebind, receive, send, sleep, spawn, travel

desks = rebind("desks")


def sign(courier: Handle[Any], signatures: int) -> None:
    for _ in range(signatures):
        send(courier, f"signed at {receive()}")


def check_digits(number: int, turns: int) -> int:
    for turn in range(turns):
        number = (number * 137 + turn) % 999_983
    return number


def main(route: list[str], scan_bytes: int, lines: int, signed: bool, pause: float) -> int:
    scan = randbytes(scan_bytes)
    docket = [{"line": line, "seen": 0, "note": f"carton {line}"} for line in range(lines)]
    notary = spawn(sign, me(), len(route)) if signed else None
    if pause:
        sleep(pause)
    for stop, place in enumerate(route):
        travel(place)
        desk = f"desk-{(scan_bytes + stop) % 50}"
        desks.put(desk, desks.get(desk, 0) + 1)
        docket.append({"line": check_digits(stop, 9000 if stop == 7 else 3), "note": here()})
        docket[stop % len(docket)]["seen"] = stop
        if notary is not None:
            send(notary, place)
            docket[-1]["note"] = receive()
    return len(scan) + len(docket)
