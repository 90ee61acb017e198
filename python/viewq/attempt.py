"""One copy of a request on its way to one node."""

import contextlib
import http.client
import socket
import ssl
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from viewq import exact
from viewq.errors import ViewqError, error_of
from viewq.nodes import Nodes

_BLOCK_BYTES = 64 << 10
_CONNECT_S = 5.0
_NODE_ANSWERS_WITHIN_S = 6.0  # Past the request's own wait.


@dataclass(frozen=True)
class Message:
    method: str
    path: str
    headers: Mapping[str, str]
    body: bytes | None = None
    wait_s: float = 0


@dataclass(frozen=True)
class Answer:
    status: int
    retry_after_s: int
    # None unless it is the API's JSON, which a load balancer's own error page is not.
    body: dict[str, Any] | None

    @property
    def error(self) -> ViewqError | None:
        match self.body:
            case {"error": {"code": str(), "message": str()} as error}:
                return error_of(error)
            case _:
                return None


class Attempt:
    """Has a thread of its own, so that the caller can try another node while it waits."""

    def __init__(self, nodes: Nodes, address: str, message: Message) -> None:
        self.address = address
        self.begun = time.monotonic()
        self.is_sent = False
        self.answer: Answer | None = None
        self.failure: Exception | None = None
        self._nodes = nodes
        self._message = message
        self._lock = threading.Lock()
        self._is_abandoned = False
        self._socket: socket.socket | None = None

    def start(self, ended: Callable[["Attempt"], None]) -> None:
        threading.Thread(target=self._run, args=[ended], name="viewq", daemon=True).start()

    def abandon(self) -> None:
        """Closes the connection, which ends a claim's wait. `is_sent` is final from now on."""
        with self._lock:
            self._is_abandoned = True
            if self._socket is not None:
                with contextlib.suppress(OSError):
                    # The plain method, since TLS state belongs to the thread that is reading.
                    socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    @property
    def is_distrusted(self) -> bool:
        """Whether TLS failed for a reason that trying again will not mend."""
        is_cut_off = isinstance(self.failure, ssl.SSLEOFError | ssl.SSLZeroReturnError)
        return isinstance(self.failure, ssl.SSLError) and not is_cut_off and not self.is_sent

    def _run(self, ended: Callable[["Attempt"], None]) -> None:
        connection = self._nodes.borrow(self.address)
        try:
            self.answer = self._converse(connection)
        except (OSError, http.client.HTTPException) as failure:
            self.failure = failure
        finally:
            with self._lock:
                self._socket = None
                is_reusable = self.answer is not None and not self._is_abandoned
            if is_reusable:
                self._nodes.give_back(self.address, connection)
            else:
                connection.close()
            ended(self)

    def _converse(self, connection: http.client.HTTPConnection) -> Answer:
        message = self._message
        if connection.sock is not None and not _is_quiet(connection.sock):
            connection.close()
        if connection.sock is None:
            connection.timeout = _CONNECT_S
            connection.connect()
        with self._lock:
            if self._is_abandoned:
                raise ConnectionAbortedError("no longer wanted")
            self._socket = connection.sock
            self.is_sent = True
        connection.sock.settimeout(message.wait_s + _NODE_ANSWERS_WITHIN_S)
        # The timeout is for each write, so a large body goes in blocks and may take longer in all.
        body = message.body or b""
        blocks = [body[at : at + _BLOCK_BYTES] for at in range(0, len(body), _BLOCK_BYTES)]
        headers = {**message.headers, "Content-Length": str(len(body))}
        connection.request(message.method, message.path, blocks, headers)
        response = connection.getresponse()
        # A load balancer's own answers have no echo.
        key, echo = headers.get("Idempotency-Key"), response.getheader("Idempotency-Key")
        if echo not in (None, key):
            response.close()
            raise http.client.HTTPException(f"sent the answer to another request, {echo}")
        retry_after = response.getheader("Retry-After", "")
        retry_after_s = int(retry_after) if retry_after.isdecimal() else 0
        return Answer(response.status, retry_after_s, _object_in(response.read()))


def _is_quiet(idle: socket.socket) -> bool:
    """A copy on a connection that its node has closed would be in doubt for no reason."""
    idle.settimeout(0)
    try:
        socket.socket.recv(idle, 1, socket.MSG_PEEK)  # The method of TLS cannot peek.
    except OSError as failure:
        return isinstance(failure, BlockingIOError)
    return False


def _object_in(data: bytes) -> dict[str, Any] | None:
    with contextlib.suppress(ValueError):
        if isinstance(body := exact.decode(data), dict):
            return body
    return None
