"""Which nodes a client tries, and in what order."""

import unittest

from viewq.addresses import Place
from viewq.nodes import Nodes


class NodesTest(unittest.TestCase):
    def test_a_zones_replicas_come_first_until_they_prove_out_of_reach(self) -> None:
        nodes = Nodes(["127.0.0.1:9"], None)
        replicas = ["127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"]

        nodes.learn(replicas, "c")
        nodes.favour(replicas)
        self.assertEqual(nodes.places()[-1].address, "127.0.0.1:9")

        nodes.prefer(Place("127.0.0.1:9", ""))
        nodes.learn(replicas, "c")
        nodes.favour(replicas)
        self.assertEqual(nodes.places()[0].address, "127.0.0.1:9")

    def test_hundreds_of_calls_do_not_hedge_as_soon_as_a_few(self) -> None:
        nodes = Nodes(["10.0.0.1:1"], None)
        delays_s = []
        for calls in (1, 10, 300):
            nodes.calls = calls
            delays_s.append(nodes.hedge_delay_s())

        self.assertEqual(delays_s, [0.05, 0.05, 1.5])
