"""Scripted nodes, for the histories that a real cluster rarely gives."""

import contextlib
import http.server
import json
import multiprocessing
import socket
import sys
import threading
import time
import unittest
import unittest.mock
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from types import FrameType
from typing import Any

import viewq

CLAIM = {"id": "a", "queue": "q", "payload": 0, "priority": 0, "attempt": 1, "token": 5}
CLAIM |= {"lease_ms": 9}


@dataclass(frozen=True)
class Step:
    """What the next request gets, whichever node it reaches. Status 0 closes the connection."""

    status: int = 200
    body: object = field(default_factory=lambda: {"state": "ready", "outcome": "aborted"})
    is_silent: bool = False
    until_copies: int = 0  # The answer is held until so many requests have come.
    echo: str | None = None  # In place of the request's own Idempotency-Key.
    delay_s: float = 0
    headers: str = ""  # More whole lines.
    cut_at: int | None = None  # The connection closes after so many bytes of the answer.
    blocks: int = 1  # The body comes in so many, over `delay_s`.
    stall: tuple[int, Callable[[], object]] | None = None  # After so many bytes, this is called.
    is_of_last_release: bool = False  # It refuses any `Viewq-Cluster` but "c", as 0.5.0 does.


@dataclass(frozen=True)
class Seen:
    port: int
    client_port: int
    verb: str
    key: str
    body: Any
    at: float
    ip: str
    cluster: str
    replaces: str
    payloads: str
    promoted: str


OPENED = Step(body={"session": "s", "worker": "w", "held": []})
LOST = Step(0)
SILENT = Step(0, is_silent=True)


def refusal(status: int, code: str, **details: str) -> Step:
    return Step(status, {"error": {"code": code, "message": "No.", **details}})


def promotion(stamp: str, named: str) -> str:
    """Returns the headers of a node whose map has those promotions, if any."""
    return f"Viewq-Map: {stamp}\r\n" + (f"Viewq-Promoted: {named}\r\n" if named else "")


def last_release(stamp: str, state: str) -> Step:
    """Returns the answer of a node of 0.5.0, which ignores promotions."""
    return Step(body={"state": state}, headers=promotion(stamp, ""), is_of_last_release=True)


def mismatch(generation: int) -> Step:
    error = {"code": "generation_mismatch", "message": "No.", "generation": generation}
    return Step(409, {"error": error})


class JumpingClock:
    """Lets a stall take seconds without a wait."""

    def __init__(self) -> None:
        self._lead_s = 0.0

    def now(self) -> float:
        return time.monotonic() + self._lead_s

    def stalls_at_each_byte(self, body: object) -> Iterator[Step]:
        most_head_bytes = 80
        for at in range(most_head_bytes + len(json.dumps(body))):
            yield Step(body=body, stall=(at, self._jump))

    def _jump(self) -> None:
        self._lead_s += 8


class Script:
    """Its last step repeats."""

    def __init__(self) -> None:
        self.steps = [OPENED]
        self.seen: list[Seen] = []
        self.connections: set[socket.socket] = set()
        self.silent_ports: set[int] = set()
        # By port or IP, for a node that answers every request alike, whatever the script says.
        self.fixed: dict[int | str, Step] = {}
        self.placement = Step(404)
        self.over = threading.Event()
        self.lock = threading.Lock()

    def next_step(self, seen: Seen) -> Step:
        with self.lock:
            if seen.verb == "live":
                return SILENT if seen.port in self.silent_ports else Step()
            fixed = self.fixed.get(seen.port) or self.fixed.get(seen.ip)
            if seen.verb in ("z", "cluster"):
                return fixed or self.placement
            self.seen.append(seen)
            if fixed:
                return fixed
            step = self.steps.pop(0) if len(self.steps) > 1 else self.steps[0]
            if step.is_silent:
                self.silent_ports.add(seen.port)
            return step


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    script: Script

    def handle(self) -> None:
        with contextlib.suppress(OSError):  # The client resets the copies that it gives up.
            super().handle()

    def do_POST(self) -> None:
        script = self.script
        script.connections.add(self.connection)
        body = json.loads(self.read_body() or "0")
        verb, key = self.path.rpartition("/")[2], self.headers.get("Idempotency-Key", "")
        ip, port = self.connection.getsockname()
        named = (
            self.headers.get(f"Viewq-{name}", "")
            for name in ("Cluster", "Replaces", "Payloads", "Promoted")
        )
        step = script.next_step(
            Seen(port, self.client_address[1], verb, key, body, time.monotonic(), ip, *named)
        )
        if step.is_of_last_release and self.headers.get("Viewq-Cluster", "c") != "c":
            step = replace(refusal(421, "wrong_cluster"), headers=step.headers)
        if step.is_silent:
            script.over.wait()
        while len(script.seen) < step.until_copies and not script.over.wait(0.01):
            pass
        self.close_connection = not step.status or step.cut_at is not None
        if step.status:
            self.answer(step, step.echo or key)

    def do_GET(self) -> None:
        self.do_POST()

    def read_body(self) -> bytes:
        length = int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(length)) < length:
            raise ConnectionAbortedError
        return body

    def answer(self, step: Step, key: str) -> None:
        data = json.dumps(step.body)
        echo = f"Idempotency-Key: {key}\r\n" if key else ""
        head = f"HTTP/1.1 {step.status} -\r\nRetry-After: 1\r\n{echo}{step.headers}"
        whole = f"{head}Content-Length: {len(data)}\r\n\r\n{data}".encode()[: step.cut_at]
        if step.stall:
            at, meanwhile = min(step.stall[0], len(whole) - 1), step.stall[1]
            self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.wfile.write(whole[:at])
            time.sleep(0.002)  # Mostly enough for the client to read so far.
            meanwhile()
            whole = whole[at:]
        size = -(-len(whole) // step.blocks)
        for at in range(0, len(whole), size):
            time.sleep(step.delay_s / step.blocks)
            self.wfile.write(whole[at : at + size])


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256


def serve(
    script: Script, at: tuple[str, int] = ("127.0.0.1", 0), handler: type[Handler] = Handler
) -> http.server.ThreadingHTTPServer:
    server = Server(at, type("Scripted", (handler,), {"script": script}))
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    return server


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline, "The condition did not come true."
        time.sleep(0.01)


@contextlib.contextmanager
def at_each_line_of_shared_state(interrupt: Callable[[], object]) -> Iterator[None]:
    """Stops this thread once at each line that it runs of what all of a client's calls share."""
    visited = set()

    def trace(frame: FrameType, _event: str, _argument: object) -> Any:
        line = frame.f_globals.get("__name__"), frame.f_lineno
        if line[0] in ("viewq.nodes", "viewq.addresses") and line not in visited:
            visited.add(line)
            interrupt()
        return trace

    sys.settrace(trace)
    try:
        yield
    finally:
        sys.settrace(None)
    assert visited


class ScriptedTest(unittest.TestCase):
    keeps_standbys = False  # One would be dialled at a random moment of the script.

    def setUp(self) -> None:
        if not self.keeps_standbys:
            self.enterContext(unittest.mock.patch("viewq.standby.Standby.tend"))
        # Long enough that a busy machine causes no hedge which the script does not expect.
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 0.5))
        self.enterContext(unittest.mock.patch("viewq.exchange._FRESH_S", 30, create=True))
        self.script = Script()
        self.ports = [self.start() for _ in range(3)]
        self.nodes = [f"127.0.0.1:{port}" for port in self.ports]
        self.zone = self.connect(timeout_s=3)
        self.saved: list[str] = []
        self.session = self.zone.open_session("w", before_send=self.saved.append)

    def start(self, ip: str = "127.0.0.1", port: int = 0, handler: type[Handler] = Handler) -> int:
        """Starts one more node, and returns its port."""
        server = self.enterContext(serve(self.script, (ip, port), handler))
        self.addCleanup(server.shutdown)
        self.addCleanup(self.script.over.set)
        return server.server_port

    def session_at(self, *nodes: str, **settings: Any) -> viewq.Session:
        self.play(OPENED)
        client = viewq.Client(nodes, **{"discover": False, "timeout_s": 20} | settings)
        return self.enterContext(client).zone("z").open_session("w")

    def connect(self, **settings: Any) -> viewq.Zone:
        return self.enterContext(viewq.Client(self.nodes, discover=False, **settings)).zone("z")

    def in_child(self, work: Callable[[], object]) -> None:
        child = multiprocessing.get_context("fork").Process(target=work)
        child.start()
        self.addCleanup(child.kill)
        child.join(timeout=30)
        self.assertEqual(child.exitcode, 0)

    def play(self, *steps: Step) -> list[Seen]:
        self.script.steps = list(steps)
        self.script.seen = []
        return self.script.seen
