"""The client's retries, against scripted nodes."""

import socket
import time
import unittest.mock

import viewq
from scripted import CLAIM, LOST, OPENED, SILENT, ScriptedTest, Step, refusal


class RetriesTest(ScriptedTest):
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

    def test_so_is_one_that_alone_refuses_the_token_or_is_no_node(self) -> None:
        for odd in refusal(401, "unauthenticated"), Step(404, "No such page"):
            with self.subTest(odd.status):
                seen = self.play(odd, Step())

                self.session.cancel("a")
                self.session.cancel("b")

                self.assertNotEqual(seen[0].port, seen[1].port)
                self.assertEqual(seen[1].port, seen[2].port)

    def test_its_word_is_not_taken_while_the_others_fail_over(self) -> None:
        odd, busy = refusal(401, "unauthenticated"), refusal(503, "no_quorum")
        others = [busy] * (len(self.nodes) - 1)
        seen = self.play(odd, *others, odd, Step())

        self.assertEqual(self.session.cancel("a").state, "ready")
        self.assertEqual(seen[0].port, seen[-2].port)

    def test_a_slow_first_copy_outlives_any_number_of_hedges(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.exchange.MAX_HEDGE_S", 0.05))
        self.enterContext(unittest.mock.patch("viewq.exchange._DIAL_AFTER_S", 0))
        self.enterContext(unittest.mock.patch("viewq.nodes.MAX_HEDGE_S", 0.05))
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

    def test_a_repeated_opening_has_one_key_and_lists_no_task_of_a_successor(self) -> None:
        replay = {"session": "t", "worker": "w", "held": [], "replayed": True}
        seen = self.play(LOST, Step(body=replay), Step(body={"worker": "w", "held": [CLAIM]}))

        self.assertEqual(self.zone.open_session("w").held, [])
        self.assertEqual(seen[0].key, seen[1].key)

    def test_a_final_refusal_is_not_repeated_in_any_session(self) -> None:
        for step, raised in (
            (refusal(410, "session_expired"), viewq.SessionEndedError),
            (refusal(409, "task_unavailable", holder="x"), viewq.TaskError),
            (refusal(403, "forbidden"), viewq.AccessLostError),
        ):
            seen = self.play(step)
            with self.assertRaises(viewq.ViewqError) as caught:
                self.session.cancel("a")
            self.assertIs(type(caught.exception), raised)
            self.assertEqual(len(seen), 1)

    def test_nor_is_one_that_a_second_address_confirms(self) -> None:
        for step, raised in (
            (refusal(401, "unauthenticated"), viewq.AccessLostError),
            (Step(404, "Some other server"), viewq.ViewqError),
        ):
            seen = self.play(step)
            with self.assertRaises(viewq.ViewqError) as caught:
                self.session.cancel("a")
            self.assertIs(type(caught.exception), raised)
            self.assertEqual(len(seen), 2)
            self.assertNotEqual(seen[0].port, seen[1].port)

    def test_a_node_of_another_cluster_is_passed_over_unless_most_are(self) -> None:
        stranger = refusal(421, "wrong_cluster")
        self.play(stranger, Step())
        self.assertEqual(self.session.cancel("a").state, "ready")

        self.play(stranger)
        with self.assertRaisesRegex(viewq.AccessError, "wrong_cluster"):
            self.session.cancel("a")

    def test_a_page_that_does_not_blame_the_request_leaves_it_in_doubt(self) -> None:
        for page in (Step(200, "Welcome"), Step(524, "The origin timed out")):
            self.play(OPENED, page)
            session = self.zone.open_session("w")
            with self.subTest(page), self.assertRaises(viewq.OutcomeUnknownError):
                session.cancel("a")

    def test_a_token_function_that_fails_after_a_lost_copy_leaves_it_in_doubt(self) -> None:
        credentials = [{}, {}, OSError("no token file")]
        self.enterContext(
            unittest.mock.patch("viewq.credentials.Credentials.__call__", side_effect=credentials)
        )
        session = self.zone.open_session("w")
        self.play(LOST)

        with self.assertRaisesRegex(viewq.OutcomeUnknownError, "no token file"):
            session.cancel("a")

    def test_the_answer_to_another_operation_is_not_taken(self) -> None:
        seen = self.play(Step(body={"tasks": [CLAIM]}, echo="other:1"), Step(body={"tasks": []}))

        self.assertEqual(self.session.claim("q"), [])
        self.assertEqual([copy.key for copy in seen], ["s:1", "s:1"])

    def test_an_idle_connection_that_was_closed_puts_nothing_in_doubt(self) -> None:
        for connection in self.script.connections:
            connection.shutdown(socket.SHUT_RDWR)
        self.play(refusal(400, "invalid_request"))

        with self.assertRaisesRegex(viewq.ViewqError, "^invalid_request"):
            self.session.cancel("")

    def test_an_interrupted_operation_is_resolved_and_its_connection_dropped(self) -> None:
        def interrupt(*_: object, **__: object) -> None:
            while not seen:
                time.sleep(0.01)
            raise KeyboardInterrupt

        seen = self.play(Step(body={"state": "stale"}, until_copies=2), Step())
        with unittest.mock.patch("viewq.exchange.Inbox") as answers:
            answers.return_value.get = interrupt
            self.assertRaises(KeyboardInterrupt, self.session.cancel, "a")

        self.assertEqual(self.session.cancel("b").state, "ready")
        self.assertEqual([copy.verb for copy in seen], ["cancel", "resolve", "cancel"])
        self.assertNotIn(seen[0].client_port, [copy.client_port for copy in seen[1:]])

    def test_an_answer_that_is_cut_anywhere_is_asked_for_again(self) -> None:
        for cut_at in range(1, 110):
            seen = self.play(Step(cut_at=cut_at), Step())
            with self.subTest(cut_at):
                self.assertEqual(self.session.cancel("a").state, "ready")
                self.assertGreater(len(seen), 1)

    def test_a_timeout_after_nothing_but_refusals_is_not_in_doubt(self) -> None:
        self.session = self.session_at(*self.nodes, discover=True, timeout_s=3)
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
