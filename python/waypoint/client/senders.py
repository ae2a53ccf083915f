"""Messages to launches. Each is numbered by a sender, so that it arrives once however many nodes it
is sent to.
"""

import secrets

from .errors import TooLarge
from .forks import keep_from_children
from .nodes import Nodes, Request
from .route import Route
from .values import VALUE_BYTES_MAX, dump, encode, launch_path


class Senders:
    """Keeps the senders that have no message under way, since a home must remember each one."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self.start_afresh()
        keep_from_children(self)

    def start_afresh(self) -> None:
        self._idle: list[tuple[str, int]] = []

    def send(self, batch: str, id: str, value: object) -> None:
        text = encode(value)
        if len(text) > VALUE_BYTES_MAX:
            raise TooLarge(f"a message may have {VALUE_BYTES_MAX} bytes at most, not {len(text)}")
        try:
            sender, number = self._idle.pop()
        except IndexError:
            sender, number = secrets.token_hex(16), 0
        body = b'{"value":%s,"once":%s}' % (text, dump({"sender": sender, "number": number}))
        Route(self._nodes).change(Request("POST", launch_path(batch, id, "messages"), body))
        self._idle.append((sender, number + 1))
