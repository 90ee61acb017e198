"""One copy of a request on its way to one node."""

import contextlib
import http.client
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

from viewq import background, sockets
from viewq.addresses import Place
from viewq.answer import Answer, read_answer
from viewq.nodes import Nodes
from viewq.progress import BLOCK_BYTES, Progress
from viewq.reading import Listening

_CONNECT_S = 5.0
_NODE_ANSWERS_WITHIN_S = 6.0  # Past the request's own wait.
_SLOW_LINK_BYTES_PER_S = 16_000
_NODE_READS_WITHIN_S = 60.0
_GUARD = "+promoted"  # After the cluster's id. Nodes of 0.5.0 take that for another cluster's.


@dataclass(frozen=True)
class Message:
    method: str
    path: str
    headers: Mapping[str, str]
    body: bytes = b""
    wait_s: float = 0
    is_call: bool = False  # Not a ping or a question about the map, which any node may answer.

    @property
    def transit_s(self) -> float:
        """How long the body may be on its way unseen, in the buffers of a tunnel or a proxy."""
        return min(len(self.body) / _SLOW_LINK_BYTES_PER_S, _NODE_READS_WITHIN_S)


PING = Message("GET", "/live", {})


class Attempt:
    """Has a thread of its own, so that the caller can try another node while it waits."""

    def __init__(
        self, nodes: Nodes, place: Place, message: Message, *, may_reuse: bool = True
    ) -> None:
        self.begun = time.monotonic()
        self.progress = Progress()
        self.is_sent = False
        self.is_heard = False
        self.answer: Answer | None = None
        self.failure: Exception | None = None
        self.dialled_instead: Attempt | None = None  # A later copy, since this one was late.
        self.has_lost = False  # Another copy's answer has decided the call.
        self._nodes = nodes
        self._message = message
        self._cluster_id = nodes.cluster_expected_at(place.address)
        self._promoted = nodes.promotions.header
        self._is_guarded = message.is_call and nodes.needs_guard(place)
        self._connection = nodes.borrow(place) if may_reuse else nodes.connection_to(place)
        self.is_connected = self._connection.sock is not None
        # A signal handler may close the client on a thread that is abandoning this copy.
        self._lock = threading.RLock()
        self._is_abandoned = False
        self._socket: socket.socket | None = None

    def start(self, ended: Callable[["Attempt"], None]) -> None:
        background.start(lambda: self._run(ended))

    def abandon(self) -> None:
        """Closes the connection, which ends a claim's wait. `is_sent` is final from now on."""
        with self._lock:
            self._is_abandoned = True
            # The kernel would go on dialling, and the node get every attempt when the link returns.
            dialling = None if self.is_connected else self._connection.sock
            if (open_socket := self._socket or dialling) is not None:
                with contextlib.suppress(OSError):
                    # The plain method, since TLS state belongs to the thread that is reading.
                    socket.socket.shutdown(open_socket, socket.SHUT_RDWR)

    @property
    def place(self) -> Place:
        return self._connection.place

    @property
    def authorization(self) -> str | None:
        return self._message.headers.get("Authorization")

    @property
    def is_astray(self) -> bool:
        """Whether an address from the cluster's map leads, from this machine, to something else."""
        return self.answer is not None and self._cluster_id not in ("", self.answer.map.cluster_id)

    @property
    def may_be_of_old_side(self) -> bool:
        """Whether it was answered by an older map than a promotion, which its node may not know."""
        if (answer := self.answer) is None:
            return False
        newest = self._nodes.promotions
        if self._promoted != newest.header and answer.map.is_older_than(newest.seen_in):
            return True
        is_checked = self._is_guarded and not self.is_refused_for_guard
        is_behind = answer.map.is_older_than(self._nodes.followed)
        return self._message.is_call and is_behind and not is_checked

    @property
    def is_refused_for_guard(self) -> bool:
        """Another cluster's node looks the same, until it refuses a copy without the guard too."""
        return self._is_guarded and self.answer is not None and self.answer.status == 421

    @property
    def is_distrusted(self) -> bool:
        """Whether it failed for a reason in the client's settings, which no retry will mend."""
        if self.answer is not None:
            return self.answer.status == 421 and not (self.is_astray or self._is_guarded)
        is_cut_off = isinstance(self.failure, ssl.SSLEOFError | ssl.SSLZeroReturnError)
        return isinstance(self.failure, ssl.SSLError) and not is_cut_off and not self.is_sent

    @property
    def is_refused(self) -> bool:
        """Whether the node's machine has said that the node is not running."""
        return isinstance(self.failure, ConnectionRefusedError)

    @property
    def is_out_of_reach(self) -> bool:
        """Whether it failed without a word from the node's machine, not even a refusal."""
        return bool(self.place.ip) and not (self.is_connected or self.is_refused)

    @property
    def trouble(self) -> object:
        if self.is_astray:
            return "the cluster's map names this address, but from here it leads elsewhere"
        if self.may_be_of_old_side:
            return "it has not heard of a site's promotion"
        return (self.answer.error or self.answer.status) if self.answer else self.failure

    def _run(self, ended: Callable[["Attempt"], None]) -> None:
        connection = self._connection
        try:
            self.answer = self._converse()
        except (OSError, http.client.HTTPException) as failure:
            self.failure = failure
        finally:
            with self._lock:
                self._socket = None
                is_sound = self.answer is not None and not (self.failure or self._is_abandoned)
            if self.answer and self.dialled_instead and self.dialled_instead.is_connected:
                self._nodes.note_vain_dial()
            if is_sound and connection.sock is not None:
                self._nodes.give_back(connection, has_lost=self.has_lost)
            else:
                connection.close()
            ended(self)

    def _converse(self) -> Answer:
        message, connection = self._message, self._connection
        connected = self._open()
        connected.settimeout(message.wait_s + message.transit_s + _NODE_ANSWERS_WITHIN_S)
        headers = {"Viewq-Cluster": self._cluster_id} if self._cluster_id else {}
        headers |= {"Viewq-Promoted": self._promoted} if self._promoted else {}
        headers |= {**message.headers, "Content-Length": str(len(message.body))}
        if self._is_guarded:
            headers["Viewq-Cluster"] = headers.get("Viewq-Cluster", "") + _GUARD
        self.progress = Progress()  # The time to connect says nothing of the answer's age.
        try:
            connection.request(message.method, message.path, self._blocks(), headers)
        except (ConnectionError, ssl.SSLEOFError) as failure:
            self.failure = failure  # A refusal may have come before the body was through.
        with (
            Listening(connected, self._note_bytes) as source,
            connection.response(source) as response,
        ):
            # A load balancer's own answers have no echo.
            key, echo = headers.get("Idempotency-Key"), response.getheader("Idempotency-Key")
            if echo not in (None, key):
                raise http.client.HTTPException(f"sent the answer to another request, {echo}")
            is_large = response.length is None or response.length > BLOCK_BYTES
            self.progress.note(0, is_more_due=is_large)
            got = read_answer(response, lambda size: self.progress.note(size, is_more_due=is_large))
        connection.keep_tls_session()
        with contextlib.suppress(OSError):  # The answer may have closed it.
            sockets.set_busy(connected, False)
        return got

    def _note_bytes(self, is_part_of_record: bool) -> None:
        self.is_heard = True
        if is_part_of_record:
            self.progress.note(0, is_more_due=True)

    def _open(self) -> socket.socket:
        connection = self._connection
        if connection.sock is not None and not sockets.is_quiet(connection.sock):
            connection.close()
        if connection.sock is None:
            self.is_connected = False
            connection.timeout = _CONNECT_S
            connection.connect()
            self.is_connected = True
            if not self._is_abandoned:
                connection.shake_hands()
        connected: socket.socket = connection.sock
        sockets.set_busy(connected, True)
        with self._lock:
            if self._is_abandoned:
                raise ConnectionAbortedError("no longer wanted")
            self._socket = connected
            self.is_sent = True
        return connected

    def _blocks(self) -> Iterator[bytes]:
        """The socket's timeout is for each write, so a large body may take longer in all."""
        body, begun = self._message.body, time.monotonic()
        for at in range(0, len(body), BLOCK_BYTES):
            self.progress.note_sent()
            yield (block := body[at : at + BLOCK_BYTES])
            # On a slow link, the last block too is still on its way when it has been written.
            is_slow = time.monotonic() - begun > self._nodes.hedge_delay_s()
            is_more_due = at + BLOCK_BYTES < len(body) or (at > 0 and is_slow)
            self.progress.note(len(block), is_more_due=is_more_due)
