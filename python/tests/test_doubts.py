"""A call that waits is moved by another node's word, with no ping."""

import time
import unittest.mock

import viewq
from scripted import CLAIM, OPENED, Handler, ScriptedTest, Step, eventually

MAP = "Viewq-Map: c:1\r\n"
CLAIMED = Step(body={"tasks": [CLAIM]})
SLOWLY = Step(body=CLAIMED.body, delay_s=1.5)


class DoubtsTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(unittest.mock.patch("viewq.exchange._PING_INTERVAL_S", 600))
        self.polls: list[tuple[int, str]] = []
        self.word: Step | None = None
        test = self

        class Informer(Handler):
            def do_GET(self) -> None:  # noqa: N802
                if "doubt" not in self.path:
                    return super().do_GET()
                test.polls.append((self.connection.getsockname()[1], self.path))
                while test.word is None and not self.script.over.is_set():
                    time.sleep(0.01)
                return self.answer(test.word or Step(), "")

        self.names = {self.start(handler=Informer): name for name in ("n1", "n2")}
        nodes = [{"node": name, "host": "127.0.0.1", "port": at} for at, name in self.names.items()]
        self.script.placement = Step(body={"nodes": nodes}, headers=MAP)
        client = self.enterContext(viewq.Client([f"127.0.0.1:{at}" for at in self.names]))
        self.play(Step(body=OPENED.body, headers=MAP))
        self.session = client.zone("z").open_session("w")
        eventually(lambda: client._transport._nodes.names)

    def test_word_moves_a_claim_to_the_node_that_sent_it(self) -> None:
        self.word = Step(body={"doubted": True})
        seen = self.play(Step(until_copies=99), CLAIMED)

        self.assertEqual(len(self.session.claim("q", wait_ms=20_000)), 1)

        self.assertGreater(seen[1].body["wait_ms"], 0)
        self.assertEqual(self.polls[0][0], seen[1].port)
        self.assertIn(f"node={self.names[seen[0].port]}&", self.polls[0][1])

    def test_one_poll_serves_claim_after_claim(self) -> None:
        seen = self.play(SLOWLY)

        self.session.claim("q", wait_ms=20_000)
        self.session.claim("q", wait_ms=20_000)

        self.assertEqual((len(seen), len(self.polls)), (2, 1))

    def test_a_node_without_that_page_moves_nothing(self) -> None:
        self.word = Step(404)
        seen = self.play(SLOWLY)

        self.session.claim("q", wait_ms=20_000)

        self.assertEqual((len(seen), len(self.polls)), (1, 1))
