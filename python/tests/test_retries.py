"""The client against scripted nodes, for the histories that a real cluster rarely gives."""

import http.server
import json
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


@dataclass(frozen=True)
class Seen:
    port: int
    verb: str
    key: str
    body: Any
    at: float


LOST = Step(0)
SILENT = Step(0, is_silent=True)


def refusal(status: int, code: str, **details: str) -> Step:
    return Step(status, {"error": {"code": code, "message": "No.", **details}})


class Script:
    """Its last step repeats."""

    def __init__(self) -> None:
        self.steps = [Step(body={"session": "s", "worker": "w", "held": []})]
        self.seen: list[Seen] = []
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
        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "0")
            verb, key = self.path.rpartition("/")[2], self.headers.get("Idempotency-Key", "")
            step = script.next_step(Seen(server.server_port, verb, key, body, time.monotonic()))
            if step.is_silent:
                script.over.wait()
            while len(script.seen) < step.until_copies and not script.over.wait(0.01):
                pass
            if step.status:
                self.wfile.write(b"HTTP/1.0 %d -\r\nRetry-After: 1\r\n\r\n" % step.status)
                self.wfile.write(json.dumps(step.body).encode())

        def do_GET(self) -> None:
            self.do_POST()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
    return server


class RetriesTest(unittest.TestCase):
    def setUp(self) -> None:
        # Long enough that a busy machine causes no hedge which the script does not expect.
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 0.5))
        self.script = Script()
        servers = [self.enterContext(serve(self.script)) for _ in range(3)]
        for server in servers:
            self.addCleanup(server.shutdown)
        self.addCleanup(self.script.over.set)
        nodes = [f"127.0.0.1:{server.server_port}" for server in servers]
        self.zone = self.enterContext(viewq.Client(nodes, timeout_s=3, discover=False)).zone("z")
        self.saved: list[str] = []
        self.session = self.zone.open_session("w", before_send=self.saved.append)

    def play(self, *steps: Step) -> list[Seen]:
        self.script.steps = list(steps)
        self.script.seen = []
        return self.script.seen

    def test_one_id_goes_round_the_nodes_until_it_is_decided(self) -> None:
        proxy_page = Step(502, "Bad Gateway")
        seen = self.play(
            LOST, refusal(503, "no_quorum"), refusal(504, "outcome_unknown"), proxy_page, Step()
        )

        self.assertEqual(self.session.cancel("a").state, "ready")

        self.assertEqual([copy.key for copy in seen], ["s:1"] * 5)
        self.assertEqual(len({copy.port for copy in seen[:3]}), 3)
        self.assertEqual(self.saved, ["s:1"])

    def test_a_silent_node_is_left_and_not_asked_first_again(self) -> None:
        seen = self.play(SILENT, Step())

        self.session.cancel("a")
        self.session.cancel("b")

        self.assertEqual([copy.key for copy in seen], ["s:1", "s:1", "s:2"])
        self.assertNotEqual(seen[0].port, seen[1].port)
        self.assertEqual(seen[1].port, seen[2].port)

    def test_a_slow_first_copy_outlives_any_number_of_hedges(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.exchange.MAX_HEDGE_S", 0.05))
        self.play(Step(until_copies=6), SILENT)

        self.assertEqual(self.session.cancel("a").state, "ready")

    def test_a_waiting_claim_leaves_a_silent_node_with_the_rest_of_its_wait(self) -> None:
        seen = self.play(SILENT, Step(body={"tasks": [CLAIM]}))

        self.assertEqual(len(self.session.claim("q", wait_ms=60_000)), 1)

        self.assertEqual(seen[0].key, seen[1].key)
        self.assertIn(seen[1].body["wait_ms"], range(1, 59_500))

    def test_overload_is_given_its_pause(self) -> None:
        seen = self.play(refusal(429, "overloaded"), Step())

        self.session.cancel("a")

        self.assertGreaterEqual(seen[1].at - seen[0].at, 1)

    def test_revoked_tasks_are_left_out(self) -> None:
        self.play(Step(body={"tasks": [CLAIM, CLAIM | {"id": "b"}], "revoked": ["a"]}))

        self.assertEqual([task.id for task in self.session.claim("q", max=2)], ["b"])

    def test_a_repeated_opening_has_one_key_and_reads_what_is_held_now(self) -> None:
        replay = {"session": "t", "worker": "w", "held": [CLAIM], "replayed": True}
        seen = self.play(LOST, Step(body=replay), Step(body={"worker": "w", "held": []}))

        self.assertEqual(self.zone.open_session("w").held, [])
        self.assertEqual(seen[0].key, seen[1].key)

    def test_a_final_refusal_is_not_repeated_in_any_session(self) -> None:
        for step, raised in (
            (refusal(410, "session_expired"), viewq.SessionEndedError),
            (refusal(409, "task_unavailable", holder="x"), viewq.TaskError),
            (refusal(403, "forbidden"), viewq.AccessError),
            (Step(404, "Some other server"), viewq.ViewqError),
        ):
            seen = self.play(step)
            with self.assertRaises(viewq.ViewqError) as caught:
                self.session.cancel("a")
            self.assertIs(type(caught.exception), raised)
            self.assertEqual(len(seen), 1)

    def test_a_node_of_another_cluster_is_passed_over_unless_most_are(self) -> None:
        stranger = refusal(421, "wrong_cluster")
        self.play(stranger, Step())
        self.assertEqual(self.session.cancel("a").state, "ready")

        self.play(stranger)
        with self.assertRaisesRegex(viewq.AccessError, "wrong_cluster"):
            self.session.cancel("a")

    def test_a_refusal_after_a_lost_copy_does_not_say_that_nothing_happened(self) -> None:
        self.play(LOST, refusal(401, "unauthenticated"))

        with self.assertRaises(viewq.OutcomeUnknownError):
            self.session.cancel("a")

    def test_a_timeout_after_nothing_but_refusals_is_not_in_doubt(self) -> None:
        self.play(refusal(507, "disk_full"))

        with self.assertRaises(viewq.NoAnswerError) as caught:
            self.session.cancel("a")

        self.assertNotIsInstance(caught.exception, viewq.OutcomeUnknownError)
        self.assertIn("disk_full", str(caught.exception))

    def test_an_operation_that_was_given_up_is_resolved_before_the_next(self) -> None:
        self.play(SILENT)
        with self.assertRaises(viewq.OutcomeUnknownError) as caught:
            self.session.cancel("a")
        seen = self.play(Step())

        self.session.cancel("b")

        self.assertEqual(caught.exception.operation_id, "s:1")
        self.assertEqual([(s.verb, s.key) for s in seen], [("resolve", "s:1"), ("cancel", "s:2")])

    def test_mistakes_in_the_settings_are_named(self) -> None:
        for nodes in ("", "host", "http://host:7400", "host:74000"):
            with self.subTest(nodes), self.assertRaisesRegex(ValueError, "HOST:PORT"):
                viewq.Client(nodes)
        with self.assertRaisesRegex(ValueError, "plain text"):
            viewq.Client("127.0.0.1:7400", token="secret")
