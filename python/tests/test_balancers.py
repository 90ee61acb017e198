"""A client behind a load balancer or a gateway, which hides nodes and has answers of its own."""

import dataclasses
import itertools
import unittest.mock
from collections.abc import Callable

import viewq
from scripted import CLAIM, Handler, ScriptedTest, Step, refusal

DATE = "Date: Thu, 01 Jan 1970 00:00:00 GMT\r\n"
NODE = DATE + "Viewq-Map: c:1\r\n"
PROXY = "Server: nginx\r\n"


class LowerCase(Handler):
    """A proxy that adds no date."""

    def answer(self, step: Step, key: str) -> None:
        write = self.wfile.write
        with unittest.mock.patch.object(
            self.wfile, "write", lambda data: write(data.replace(b"Content-L", b"content-l"))
        ):
            super().answer(step, key)


class BalancersTest(ScriptedTest):
    def assert_in_doubt(self, node: str, first: Step) -> None:
        session = self.session_at(node)
        self.play(first, refusal(401, "unauthenticated"))
        with self.subTest(first):
            with self.assertRaises(viewq.OutcomeUnknownError) as caught:
                session.cancel("a")
            self.assertEqual(caught.exception.code, "outcome_unknown")

    def test_a_gateways_error_in_json_leaves_a_copy_in_doubt(self) -> None:
        for status in (500, 502, 503, 504, 524):
            self.assert_in_doubt(self.nodes[0], refusal(status, "gateway_timeout"))

    def test_a_nodes_refusal_proves_nothing_behind_a_proxy_that_may_have_tried_twice(self) -> None:
        no_quorum = refusal(503, "no_quorum")
        self.assert_in_doubt(self.nodes[0], dataclasses.replace(no_quorum, headers=DATE))
        self.assert_in_doubt(f"127.0.0.1:{self.start(handler=LowerCase)}", no_quorum)

    def test_nor_behind_one_that_passes_it_on_byte_for_byte(self) -> None:
        for discover, expected in (False, "outcome_unknown"), (True, "invalid_request"):
            session = self.session_at(self.nodes[0], discover=discover)
            self.play(refusal(503, "no_quorum"), refusal(400, "invalid_request"))
            with self.assertRaises(viewq.ViewqError) as caught:
                session.cancel("a")
            self.assertEqual(caught.exception.code, expected)

    def test_a_connection_to_a_node_that_is_cut_off_is_given_up(self) -> None:
        self.assertEqual(self.cancel_behind(refusal(503, "no_quorum")), "ready")

    def test_so_is_one_to_a_node_whose_disk_is_full(self) -> None:
        self.assertEqual(self.cancel_behind(refusal(507, "disk_full")), "ready")

    def cancel_behind(self, lasting: Step) -> str:
        """A TCP balancer has given the session's connection to a node that only says that."""
        to_bad_node: list[object] = []

        class Balancer(Handler):
            def answer(self, step: Step, key: str) -> None:
                super().answer(lasting if self.connection in to_bad_node else step, key)

        session = self.session_at(f"127.0.0.1:{self.start(handler=Balancer)}")
        to_bad_node += self.script.connections
        self.play(Step())
        return session.cancel("a").state

    def test_a_waiting_claim_is_renewed_though_other_nodes_answer_its_pings(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.exchange._RENEWAL_INTERVAL_S", 1, create=True))
        session = self.session_at(self.nodes[0])
        frozen = Step(0, until_copies=99)
        seen = self.play(frozen, frozen, Step(body={"tasks": [CLAIM]}))

        self.assertEqual(len(session.claim("q", wait_ms=20_000)), 1)
        self.assertGreater(seen[2].body["wait_ms"], 0)

    def test_a_token_that_ends_between_a_proxys_two_tries_leaves_doubt(self) -> None:
        for headers in (NODE, NODE + PROXY):
            session = self.session_at(self.nodes[0])
            self.play(dataclasses.replace(refusal(401, "unauthenticated"), headers=headers))
            with self.subTest(headers):
                with self.assertRaises(viewq.OutcomeUnknownError) as caught:
                    session.cancel("a")
                self.assertIsInstance(caught.exception, viewq.AccessError)
                self.assertEqual(caught.exception.code, "unauthenticated")
                self.assertEqual(caught.exception.operation_id, "s:1")

    def test_such_an_operation_is_resolved_before_the_next(self) -> None:
        self.play(refusal(401, "unauthenticated"))
        self.assertRaises(viewq.AccessError, self.session.cancel, "a")
        seen = self.play(Step())

        self.session.cancel("b")

        sent = [(copy.verb, copy.key) for copy in seen]
        self.assertEqual(sent, [("resolve", "s:1"), ("cancel", "s:2")])

    def test_other_refusals_of_access_leave_doubt_only_behind_a_proxy(self) -> None:
        calls: dict[str, Callable[[viewq.Session], object]] = {
            "write": lambda session: session.cancel("a"),
            "opening": lambda _: self.zone.open_session("w"),
        }
        cases = [
            ("write", refusal(403, "forbidden")),
            ("write", refusal(421, "wrong_cluster")),
            ("opening", refusal(403, "forbidden")),
            ("opening", refusal(401, "unauthenticated")),
        ]
        for (call, step), headers in itertools.product(cases, (NODE, NODE + PROXY, DATE)):
            session = self.session_at(self.nodes[0])
            self.play(dataclasses.replace(step, headers=headers))
            with self.subTest(call=call, status=step.status, headers=headers):
                with self.assertRaises(viewq.AccessError) as caught:
                    calls[call](session)
                is_in_doubt = isinstance(caught.exception, viewq.OutcomeUnknownError)
                self.assertEqual(is_in_doubt, headers != NODE)

    def test_a_read_that_is_refused_leaves_no_doubt(self) -> None:
        self.play(dataclasses.replace(refusal(401, "unauthenticated"), headers=NODE + PROXY))
        with self.assertRaises(viewq.AccessError) as caught:
            self.zone.queues()
        self.assertNotIsInstance(caught.exception, viewq.OutcomeUnknownError)
