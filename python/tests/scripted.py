"""Scripted nodes, for the histories that a real cluster rarely gives."""

import http.server
import json
import socket
import threading
import time
import unittest
import unittest.mock
from dataclasses import dataclass, field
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


@dataclass(frozen=True)
class Seen:
    port: int
    client_port: int
    verb: str
    key: str
    body: Any
    at: float


OPENED = Step(body={"session": "s", "worker": "w", "held": []})
LOST = Step(0)
SILENT = Step(0, is_silent=True)


def refusal(status: int, code: str, **details: str) -> Step:
    return Step(status, {"error": {"code": code, "message": "No.", **details}})


class Script:
    """Its last step repeats."""

    def __init__(self) -> None:
        self.steps = [OPENED]
        self.seen: list[Seen] = []
        self.connections: set[socket.socket] = set()
        self.silent_ports: set[int] = set()
        self.over = threading.Event()
        self.lock = threading.Lock()

    def next_step(self, seen: Seen) -> Step:
        with self.lock:
            if seen.verb == "live":
                return SILENT if seen.port in self.silent_ports else Step()
            self.seen.append(seen)
            step = self.steps.pop(0) if len(self.steps) > 1 else self.steps[0]
            if step.is_silent:
                self.silent_ports.add(seen.port)
            return step


def serve(script: Script) -> http.server.ThreadingHTTPServer:
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self) -> None:
            script.connections.add(self.connection)
            body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "0")
            verb, key = self.path.rpartition("/")[2], self.headers.get("Idempotency-Key", "")
            step = script.next_step(
                Seen(server.server_port, self.client_address[1], verb, key, body, time.monotonic())
            )
            if step.is_silent:
                script.over.wait()
            while len(script.seen) < step.until_copies and not script.over.wait(0.01):
                pass
            self.close_connection = not step.status
            if step.status:
                data = json.dumps(step.body)
                echo = f"Idempotency-Key: {step.echo or key}\r\n" if step.echo or key else ""
                head = f"HTTP/1.1 {step.status} -\r\nRetry-After: 1\r\n{echo}"
                self.wfile.write(f"{head}Content-Length: {len(data)}\r\n\r\n{data}".encode())

        def do_GET(self) -> None:
            self.do_POST()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    return server


class ScriptedTest(unittest.TestCase):
    def setUp(self) -> None:
        # Long enough that a busy machine causes no hedge which the script does not expect.
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 0.5))
        self.script = Script()
        servers = [self.enterContext(serve(self.script)) for _ in range(3)]
        for server in servers:
            self.addCleanup(server.shutdown)
        self.addCleanup(self.script.over.set)
        self.nodes = [f"127.0.0.1:{server.server_port}" for server in servers]
        self.zone = self.connect(timeout_s=3)
        self.saved: list[str] = []
        self.session = self.zone.open_session("w", before_send=self.saved.append)

    def connect(self, **settings: Any) -> viewq.Zone:
        return self.enterContext(viewq.Client(self.nodes, discover=False, **settings)).zone("z")

    def play(self, *steps: Step) -> list[Seen]:
        self.script.steps = list(steps)
        self.script.seen = []
        return self.script.seen
