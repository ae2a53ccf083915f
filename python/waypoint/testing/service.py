"""A stand-in for an outside HTTP service. Agents reach it over real connections."""

import json
import threading
from collections.abc import Callable
from dataclasses import dataclass
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlsplit

POLL_SECONDS = 0.02


@dataclass(frozen=True)
class ServiceRequest:
    """What the service has been sent."""

    method: str
    path: str
    params: dict[str, str]
    headers: Message
    content: bytes

    def json(self) -> Any:
        return json.loads(self.content)


Handler = Callable[[ServiceRequest], object]


class Service(ThreadingHTTPServer):
    """Records each request, and answers with what `handler` returns for it.

    That is a body, or a tuple of a status and a body. A body other than `bytes` or `str` is sent as
    JSON. If the handler raises `ConnectionError`, the request gets no answer. Any other exception
    gives the status 500, and fails the test.
    """

    request_queue_size = 1024

    def __init__(self, handler: Handler | None = None) -> None:
        super().__init__(("127.0.0.1", 0), _Exchange)
        self.handler: Handler = handler or (lambda request: {})
        self.requests: list[ServiceRequest] = []
        self.url = f"http://127.0.0.1:{self.server_port}"
        self._errors: list[Exception] = []
        threading.Thread(target=self.serve_forever, args=[POLL_SECONDS], daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()
        if self._errors:
            raise self._errors[0]

    def _answer(self, request: ServiceRequest) -> tuple[int, object]:
        self.requests.append(request)
        try:
            answer = self.handler(request)
        except ConnectionError:
            raise
        except Exception as error:  # noqa: BLE001 - `close` raises it in the test's thread
            self._errors.append(error)
            return 500, repr(error)
        return answer if isinstance(answer, tuple) else (200, answer)


class _Exchange(BaseHTTPRequestHandler):
    server: Service
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        content = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        params = dict(parse_qsl(url.query, keep_blank_values=True))
        request = ServiceRequest(self.command, url.path, params, self.headers, content)
        try:
            self._send(*self.server._answer(request))
        except ConnectionError:
            self.close_connection = True

    do_POST = do_PUT = do_PATCH = do_DELETE = do_GET

    def _send(self, status: int, body: object) -> None:
        self.send_response(status)
        if not isinstance(body, bytes | str):
            self.send_header("Content-Type", "application/json")
            body = json.dumps(body)
        content = body.encode() if isinstance(body, str) else body
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, format: str, *args: object) -> None:
        pass
