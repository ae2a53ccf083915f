"""The addresses of the nodes' hosts.

A look-up takes five seconds or more if the first name server is dead. So only the first connection to a
host waits for one. Later ones use the last good addresses, and refresh them in the background.
"""

import encodings.idna  # noqa: F401 (or the first connection imports it, under a lock)
import socket
import threading
import time
from contextlib import suppress

from .forks import between_forks

REFRESH_AFTER_SECONDS = 5.0

_known: dict[str, tuple[list[str], float]] = {}


def connect(host: str, port: int, timeout: float) -> socket.socket:
    *others, last = _addresses(host)
    for address in others:
        with suppress(OSError):
            return socket.create_connection((address, port), timeout)
    return socket.create_connection((last, port), timeout)


def _addresses(host: str) -> list[str]:
    if host not in _known:
        return _look_up(host)
    addresses, looked_up_at = _known[host]
    if time.monotonic() - looked_up_at > REFRESH_AFTER_SECONDS and addresses != [host]:
        _known[host] = addresses, time.monotonic()
        threading.Thread(target=_refresh, args=(host,), daemon=True).start()
    return addresses


def _refresh(host: str) -> None:
    with suppress(OSError):
        _look_up(host)


def _look_up(host: str) -> list[str]:
    with between_forks():
        found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    _known[host] = [str(each[4][0]) for each in found], time.monotonic()
    return _known[host][0]
