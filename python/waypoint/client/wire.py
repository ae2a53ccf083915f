"""One connection to one node, on which no wait is blind.

`http.client` speaks the protocol, but a timeout ruins its connection. So it is given a socket that
waits in short ticks and calls a *watch* after each, which raises if the wait should end.
"""

import http.client
import io
import selectors
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, TypeVar

from .directory import Directory, Node
from .errors import Silent, WrongCluster
from .forks import between_forks
from .names import connect

TICK_SECONDS = 0.25
CONNECT_TIMEOUT_SECONDS = 2.0
_SEND_BYTES_MAX = 1 << 16
# This takes no descriptor of its own, and unlike `select` has no bound on their numbers.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)

T = TypeVar("T")
Watch = Callable[[float], None]
"""Is told for how many seconds no byte has moved."""


class _WatchedSocket:
    def __init__(self, plain: ssl.SSLSocket) -> None:
        # It waits outside OpenSSL, so that a fork need not wait for the node.
        plain.setblocking(False)
        self.plain = plain
        self.watch: Watch = lambda seconds: None

    def patiently(self, operation: Callable[[Any], T], argument: object) -> T:
        started = ticked = time.monotonic()
        while True:
            try:
                with between_forks():
                    return operation(argument)
            except ssl.SSLWantReadError:
                event = selectors.EVENT_READ
            except ssl.SSLWantWriteError:
                event = selectors.EVENT_WRITE
            if time.monotonic() - ticked >= TICK_SECONDS:
                self.watch(time.monotonic() - started)
                ticked = time.monotonic()
            with _Selector() as selector:
                selector.register(self.plain, event)
                selector.select(ticked + TICK_SECONDS - time.monotonic())

    def shake_hands(self, timeout: float) -> None:
        def watch(seconds: float) -> None:
            if seconds >= timeout:
                raise TimeoutError("the handshake timed out")

        unwatched, self.watch = self.watch, watch
        try:
            self.patiently(self.plain.do_handshake, False)
        except BaseException:
            self.plain.close()
            raise
        self.watch = unwatched

    def sendall(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[self.patiently(self.plain.send, rest[:_SEND_BYTES_MAX]) :]

    def makefile(self, mode: str) -> "io.BufferedReader[_Reader]":
        return io.BufferedReader(_Reader(self), _SEND_BYTES_MAX)

    def close(self) -> None:
        """`http.client` would close it before it has read a connection's last response."""


class _Reader(io.RawIOBase):
    def __init__(self, source: _WatchedSocket) -> None:
        self._source = source

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._source.patiently(self._source.plain.recv_into, buffer)


class Connection:
    def __init__(self, directory: Directory, node: Node, timeout: float) -> None:
        """`timeout` is for the handshake."""
        self._http = http.client.HTTPConnection(node.address, timeout=CONNECT_TIMEOUT_SECONDS)
        # Or it would replace a connection that has ended by one without TLS.
        self._http.auto_open = 0
        # Even on loopback, any user may listen on the port of a node that is down. A node is
        # known by its own name, because its host may be newer than `ca.pem`. But a local
        # forwarder may lead to any node, and every node's certificate names `localhost`.
        is_local = self._http.host in ("localhost", "127.0.0.1")
        tls, name = directory.tls, "localhost" if is_local else f"{node.name}.node.waypoint.invalid"
        with _as_silence(node):
            self._http.sock = connect(self._http.host, self._http.port, CONNECT_TIMEOUT_SECONDS)
            self._http.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with between_forks():
                plain = tls.wrap_socket(
                    self._http.sock, server_hostname=name, do_handshake_on_connect=False
                )
            self._socket = self._http.sock = _WatchedSocket(plain)
            self._socket.shake_hands(timeout)
        self.certificate = plain.getpeercert(binary_form=True) or b""
        self.is_proven = self.passes_for_release_03 = False
        self._node = node
        self._authorization = {"Authorization": f"Bearer {directory.token}"}
        self.is_reusable = False

    def watch(self, watch: Watch) -> None:
        self._socket.watch = watch

    def request(
        self,
        method: str,
        path: str,
        body: bytes,
        headers: dict[str, str],
    ) -> http.client.HTTPResponse:
        self.is_reusable = False
        with _as_silence(self._node):
            try:
                self._http.request(method, path, body, headers | self._authorization)
            except BaseException as error:
                # Those frames hold the token, and pytest and error trackers show their variables.
                raise error.with_traceback(None)
            self._response = self._http.getresponse()
        return self._response

    def get_without_token(self, path: str, headers: dict[str, str]) -> http.client.HTTPResponse:
        self.is_reusable = False
        with _as_silence(self._node):
            self._http.request("GET", path, headers=headers)
            self._response = self._http.getresponse()
        return self._response

    def chunks(self) -> Iterator[bytes]:
        """The body of the response, as it arrives."""
        with _as_silence(self._node):
            while chunk := self._response.read1(_SEND_BYTES_MAX):
                yield chunk
            if self._response.length:
                raise http.client.IncompleteRead(b"")
        self._response.close()
        self.is_reusable = not self._response.will_close

    def close(self) -> None:
        self._socket.plain.close()


@contextmanager
def _as_silence(node: Node) -> Iterator[None]:
    try:
        yield
    except ssl.SSLCertVerificationError:
        message = f"the node at {node.address} belongs to another cluster"
        raise WrongCluster(message, "use this cluster's directory") from None
    except OSError as error:
        raise Silent(f"cannot reach {node.name}: {error.strerror or error}") from None
    except http.client.HTTPException:
        raise Silent(f"the response of {node.name} was cut short") from None
