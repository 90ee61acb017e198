"""Connections that a NAT has forgotten, and a network that is gone for a while."""

import socket
import unittest.mock
from concurrent.futures import ThreadPoolExecutor

import viewq
from scripted import CLAIM, Handler, ScriptedTest, Step, eventually
from viewq.nodes import PROBE_INTERVAL_S, Nodes
from viewq.rota import Rota

CLAIMED = Step(body={"tasks": [CLAIM]})


class GapsTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.forgotten: set[socket.socket] = set()
        self.swallowed: list[socket.socket] = []
        self.expectations: list[str] = []
        test = self

        class BehindNat(Handler):
            def parse_request(self) -> bool:
                if self.connection in test.forgotten:
                    test.swallowed.append(self.connection)
                    self.script.over.wait()
                    raise ConnectionAbortedError
                return super().parse_request()

            def handle_expect_100(self) -> bool:
                test.expectations.append(self.path)
                return super().handle_expect_100()

        self.node = f"127.0.0.1:{self.start(handler=BehindNat)}"

    def test_a_claim_on_a_forgotten_connection_is_sent_again_though_pings_get_through(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.exchange._RENEWAL_INTERVAL_S", 60))
        session = self.session_at(self.node)
        self.forgotten |= self.script.connections
        seen = self.play(CLAIMED)

        self.assertEqual(len(session.claim("q", wait_ms=10_000)), 1)

        self.assertEqual(len(self.swallowed), 1)
        self.assertGreater(seen[0].body["wait_ms"], 0)

    def test_a_claim_whose_node_has_got_it_is_sent_once(self) -> None:
        session = self.session_at(self.node)
        seen = self.play(Step(body=CLAIMED.body, delay_s=2))

        session.claim("q", wait_ms=10_000)

        self.assertEqual((len(seen), self.expectations), (1, ["/v1/zones/z/claim"]))

    def test_a_proxy_is_asked_for_no_receipt(self) -> None:
        session = self.session_at(self.node)
        self.play(Step(body=CLAIMED.body, headers="Viewq-Map: c:1\r\nServer: nginx\r\n"))
        session.claim("q")

        session.claim("q", wait_ms=10_000)

        self.assertEqual(self.expectations, [])

    def test_a_call_does_not_try_every_idle_connection_in_turn(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 2))
        zone = self.enterContext(viewq.Client(self.node, discover=False)).zone("z")
        self.play(Step(body={"queues": []}, until_copies=6))
        with ThreadPoolExecutor(6) as threads:
            list(threads.map(lambda _: zone.queues(), range(6)))
        self.forgotten |= self.script.connections
        self.enterContext(unittest.mock.patch("viewq.nodes.MAX_HEDGE_S", 0.2))

        zone.queues()

        self.assertEqual(len(self.swallowed), 2)

    def test_attempts_to_connect_keep_coming_and_those_given_up_end(self) -> None:
        """A port whose backlog is full drops callers, as a network that is gone does."""
        deaf = self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=0))
        self.enterContext(socket.create_connection(deaf.getsockname()))
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 0.05))
        self.enterContext(unittest.mock.patch("viewq.attempt._CONNECT_S", 600))
        self.enterContext(unittest.mock.patch("viewq.exchange.MAX_HEDGE_S", 600))
        dialled: list[socket.socket] = []
        self.enterContext(unittest.mock.patch("viewq.sockets.prepare", dialled.append))
        client = viewq.Client(f"127.0.0.1:{deaf.getsockname()[1]}", discover=False)
        with ThreadPoolExecutor() as threads, client:
            threads.submit(client.zone("z").queues)
            eventually(lambda: len(dialled) >= 15)  # With doubling pauses that would take minutes.

        eventually(lambda: all(attempt.fileno() == -1 for attempt in dialled))

    def test_the_pause_grows_only_while_some_machine_answers(self) -> None:
        nodes = Nodes(["10.0.0.1:1", "10.0.0.2:1"], None)
        first, second = nodes.places()

        def last_pause_s(*, is_second_gone: bool) -> float:
            rota, pause_s = Rota(nodes), 0.0
            for _ in range(10):
                rota.note_failure(second, is_distrusted=False, is_out_of_reach=is_second_gone)
                pause_s = rota.note_failure(first, is_distrusted=False, is_out_of_reach=True)
            return pause_s

        self.assertLess(last_pause_s(is_second_gone=True), PROBE_INTERVAL_S)
        self.assertEqual(last_pause_s(is_second_gone=False), 1)
