"""A client behind a load balancer or a gateway, which hides nodes and has answers of its own."""

import dataclasses
import unittest.mock

import viewq
from scripted import CLAIM, Handler, ScriptedTest, Step, refusal

DATE = "Date: Thu, 01 Jan 1970 00:00:00 GMT\r\n"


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
        with self.subTest(first), self.assertRaises(viewq.OutcomeUnknownError):
            session.cancel("a")

    def test_a_gateways_error_in_json_leaves_a_copy_in_doubt(self) -> None:
        for status in (500, 502, 503, 504, 524):
            self.assert_in_doubt(self.nodes[0], refusal(status, "gateway_timeout"))

    def test_a_nodes_refusal_proves_nothing_behind_a_proxy_that_may_have_tried_twice(self) -> None:
        no_quorum = refusal(503, "no_quorum")
        self.assert_in_doubt(self.nodes[0], dataclasses.replace(no_quorum, headers=DATE))
        self.assert_in_doubt(f"127.0.0.1:{self.start(handler=LowerCase)}", no_quorum)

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

    @unittest.expectedFailure  # The answer is the same as if the proxy had tried only one node.
    def test_a_token_that_ends_between_a_proxys_two_tries_leaves_doubt(self) -> None:
        self.play(dataclasses.replace(refusal(401, "unauthenticated"), headers=DATE))
        with self.assertRaises(viewq.ViewqError) as caught:
            self.session.cancel("a")
        self.assertIsInstance(caught.exception, viewq.OutcomeUnknownError)
