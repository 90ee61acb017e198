"""Which nodes a client tries, and in what order."""

import unittest

from viewq.nodes import Nodes


class NodesTest(unittest.TestCase):
    def test_a_zones_replicas_come_first_until_they_prove_out_of_reach(self) -> None:
        nodes = Nodes(["seed:1"], None)
        replicas = ["a:1", "b:1", "c:1"]

        nodes.learn(replicas)
        nodes.favour(replicas)
        self.assertEqual(nodes.in_order()[-1], "seed:1")

        nodes.prefer("seed:1")
        nodes.learn(replicas)
        nodes.favour(replicas)
        self.assertEqual(nodes.in_order()[0], "seed:1")
