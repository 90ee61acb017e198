"""Nothing of a client goes on once it has been closed."""

import contextlib
import multiprocessing
import select
import signal
import threading
from concurrent.futures import Future, ThreadPoolExecutor

import viewq
from scripted import CLAIM, LOST, OPENED, ScriptedTest, Step, eventually, refusal

PARKED = Step(body={"tasks": [CLAIM]}, until_copies=99)


class ClosingTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        threads = self.enterContext(ThreadPoolExecutor())
        self.submit = threads.submit
        self.client = self.enterContext(viewq.Client(self.nodes, discover=False, timeout_s=10))
        self.play(OPENED)
        self.session = self.client.zone("z").open_session("w")

    def start_claim(self) -> Future[list[viewq.Claim]]:
        seen = self.play(PARKED)
        claim = self.submit(self.session.claim, "q", wait_ms=10_000)
        eventually(lambda: seen)
        return claim

    def has_hung_up(self) -> bool:
        """Whether the node can tell. A connection with a request has nothing else to read."""
        for connection in list(self.script.connections):
            with contextlib.suppress(OSError):
                if connection.getpeername()[1] == self.script.seen[0].client_port:
                    return bool(select.select([connection], [], [], 0)[0])
        return True  # It has been reset.

    def test_a_waiting_claim_has_left_its_node_when_close_returns(self) -> None:
        claim = self.start_claim()

        self.client.close()

        self.assertTrue(self.has_hung_up())
        with self.assertRaisesRegex(viewq.OutcomeUnknownError, "closed") as caught:
            claim.result()
        self.assertEqual(caught.exception.operation_id, "s:1")

    def test_it_is_resolved_on_a_new_connection_since_a_hang_up_can_be_lost(self) -> None:
        self.play(Step(body={"queues": []}, until_copies=2))
        for read in [self.submit(self.client.zone("z").queues) for _ in range(2)]:
            read.result()
        forgotten = {sent.client_port for sent in self.script.seen}
        self.start_claim()
        seen = self.play(Step())

        self.client.close()

        self.assertEqual([(sent.verb, sent.key) for sent in seen], [("resolve", "s:1")])
        self.assertNotIn(seen[0].client_port, forgotten)

    def test_so_is_one_that_was_given_up_before_but_none_that_was_answered(self) -> None:
        self.play(Step(body={"tasks": []}), LOST, refusal(403, "forbidden"))
        self.session.claim("q", wait_ms=10_000)
        self.assertRaises(viewq.OutcomeUnknownError, self.session.claim, "q", wait_ms=10_000)
        seen = self.play(Step())

        self.client.close()

        self.assertEqual([(sent.verb, sent.key) for sent in seen], [("resolve", "s:2")])

    def test_a_call_that_keeps_being_turned_away_ends_too(self) -> None:
        seen = self.play(refusal(507, "disk_full"))
        read = self.submit(self.client.zone("z").queues)
        eventually(lambda: seen)

        self.client.close()

        self.assertRaisesRegex(viewq.NoAnswerError, "closed", read.result)

    def test_later_calls_are_refused_unsent(self) -> None:
        seen = self.play(PARKED)
        self.client.close()

        with self.assertRaises(viewq.ViewqError) as caught:
            self.session.claim("q")

        self.assertEqual(
            (type(caught.exception), caught.exception.code), (viewq.ViewqError, "closed")
        )
        self.assertEqual(seen, [])

    def test_a_signal_handler_may_close_the_client_that_it_interrupts(self) -> None:
        def interrupt() -> None:
            eventually(lambda: seen)
            signal.pthread_kill(main, signal.SIGUSR1)

        seen, main = self.play(PARKED), threading.get_ident()
        before = signal.signal(signal.SIGUSR1, lambda *_: self.client.close())
        self.addCleanup(signal.signal, signal.SIGUSR1, before)
        self.submit(interrupt)

        with self.assertRaisesRegex(viewq.OutcomeUnknownError, "closed"):
            self.session.claim("q", wait_ms=10_000)

    def test_a_child_that_closes_the_client_leaves_its_parents_claim_alone(self) -> None:
        self.start_claim()

        child = multiprocessing.get_context("fork").Process(target=self.client.close)
        child.start()
        child.join()

        self.assertFalse(self.has_hung_up())
