"""How a client learns of nodes, and which of them it believes."""

import dataclasses
import gc
import threading
import time
import unittest.mock
import weakref

import viewq
from scripted import LOST, OPENED, ScriptedTest, Step, eventually, refusal


def of_map(version: str, step: Step) -> Step:
    return dataclasses.replace(step, headers=f"Viewq-Map: {version}\r\n")


class DiscoveryTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.client = self.enterContext(viewq.Client(self.nodes[0], timeout_s=20))

    def place_zone(self, version: str, *ports: int) -> None:
        nodes = [{"host": "127.0.0.1", "port": port} for port in ports]
        self.script.placement = of_map(version, Step(body={"nodes": nodes}))

    def open(self, version: str) -> viewq.Session:
        self.play(of_map(version, OPENED))
        return self.client.zone("z").open_session("w")

    def knows(self, node: int) -> bool:
        return self.nodes[node] in self.client._transport._nodes._known

    def test_a_call_tries_nodes_that_are_learned_after_it_began(self) -> None:
        self.place_zone("c:1", self.ports[1])
        self.script.placement = dataclasses.replace(self.script.placement, until_copies=2)
        session = self.open("c:1")
        self.script.fixed[self.ports[1]] = of_map("c:1", Step())
        self.script.steps = [LOST]

        self.assertEqual(session.cancel("a").state, "ready")

    def test_a_client_of_several_zones_falls_back_only_on_its_own_site(self) -> None:
        nodes = [
            {"node": f"n{number}", "host": "127.0.0.1", "port": port}
            for number, port in enumerate(self.ports, 1)
        ]
        sites = [{"site": "hq", "nodes": ["n2"]}, {"site": "wh", "nodes": ["n1", "n3"]}]
        page = {"node": "n1", "nodes": nodes, "sites": sites}
        self.script.placement = of_map("c:1", Step(body=page))
        self.client.zone("y")

        self.open("c:1")

        eventually(lambda: self.knows(2))
        self.assertFalse(self.knows(1))

    def test_it_learns_that_sites_new_nodes_while_another_site_answers(self) -> None:
        def publish(version: str, author: str, at_home: int) -> None:
            nodes = [
                {"node": f"n{it}", "host": "127.0.0.1", "port": self.ports[it]}
                for it in (1, at_home)
            ]
            sites = [{"site": "hq", "nodes": ["n1"]}, {"site": "wh", "nodes": [f"n{at_home}"]}]
            page = {"node": author, "nodes": nodes, "sites": sites}
            self.script.placement = of_map(version, Step(body=page))

        self.enterContext(unittest.mock.patch("viewq.discovery._LEAST_INTERVAL_S", 0))
        publish("c:1", "n0", at_home=0)
        self.client.zone("y")
        session = self.open("c:1")
        eventually(lambda: self.client._transport._nodes.names)

        publish("c:2", "n1", at_home=2)
        self.play(of_map("c:2", Step()))

        eventually(lambda: session.cancel("a") and self.knows(1))
        self.assertTrue(self.knows(2))

    def test_a_busy_client_follows_a_cluster_that_moves(self) -> None:
        self.place_zone("c:1", self.ports[0], self.ports[1])
        session = self.open("c:1")
        eventually(lambda: self.knows(1))

        self.place_zone("c:2", self.ports[2])
        self.play(of_map("c:2", Step()))
        eventually(lambda: session.cancel("a") and self.knows(2))

        self.script.fixed = dict.fromkeys(self.ports[:2], LOST)
        self.assertEqual(session.cancel("a").state, "ready")

    def test_an_idle_client_follows_a_cluster_that_moves(self) -> None:
        self.place_zone("c:1", self.ports[0], self.ports[1])
        self.open("c:1")
        eventually(lambda: self.knows(1))

        self.place_zone("c:2", self.ports[2])

        eventually(lambda: self.knows(2))
        # The pause that it chooses, since a busy machine can lengthen the one that it takes.
        discovery = self.client._transport._discovery
        assert discovery is not None
        self.assertLess(discovery._ask_if_idle(0), 3)

    def test_that_does_not_keep_a_dropped_client_alive(self) -> None:
        self.place_zone("c:1", self.ports[0])
        self.play(of_map("c:1", OPENED))
        client = viewq.Client(self.nodes[0])
        self.addCleanup(client._transport._nodes.close)
        client.zone("z").open_session("w")
        discovery = weakref.ref(client._transport._discovery)

        del client

        eventually(lambda: gc.collect() >= 0 and discovery() is None)

    def test_a_node_that_lags_does_not_bring_back_an_old_map(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.discovery._LEAST_INTERVAL_S", 0))
        self.place_zone("c:2", self.ports[2])
        session = self.open("c:2")
        eventually(lambda: self.knows(2))

        self.place_zone("c:1", self.ports[1])
        self.play(of_map("c:3", Step()))
        for _ in range(10):
            session.cancel("a")
            time.sleep(0.02)

        self.assertEqual((self.knows(1), self.knows(2)), (False, True))

    def test_addresses_in_the_map_that_lead_elsewhere_are_passed_over(self) -> None:
        self.place_zone("c:1", *self.ports[1:])
        session = self.open("c:1")
        eventually(lambda: self.knows(1))
        for stranger in (
            of_map("other:1", refusal(421, "wrong_cluster")),
            refusal(400, "invalid_request"),
            Step(body={"state": "of another server"}),
        ):
            self.script.fixed = dict.fromkeys(self.ports[1:], stranger)
            seen = self.play(*[LOST] * 4, of_map("c:1", Step()))

            self.assertEqual(session.cancel("a").state, "ready")
            learned = {copy.cluster for copy in seen if copy.port != self.ports[0]}
            self.assertEqual(learned, {"c"})

    def test_a_call_that_began_before_the_replicas_were_learned_does_not_undo_that(self) -> None:
        def learn() -> None:
            eventually(lambda: seen)
            nodes.learn([self.nodes[1]], "")
            nodes.favour([self.nodes[1]])
            self.script.over.set()

        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 2))
        zone = self.enterContext(viewq.Client(self.nodes[0], discover=False)).zone("z")
        self.play(OPENED)
        session, nodes = zone.open_session("w"), zone._transport._nodes
        seen = self.play(Step(until_copies=2), Step())
        threading.Thread(target=learn).start()

        session.cancel("a")
        session.cancel("b")

        self.assertEqual([copy.port for copy in seen], self.ports[:2])

    def test_a_cluster_that_is_restored_at_the_given_address_is_taken(self) -> None:
        self.place_zone("c:7", self.ports[1])
        session = self.open("c:7")
        eventually(lambda: self.knows(1))

        self.script.fixed[self.ports[1]] = of_map("new:1", refusal(421, "wrong_cluster"))
        self.place_zone("new:1", self.ports[2])
        seen = self.play(of_map("new:1", Step()))

        eventually(lambda: session.cancel("a") and seen[-1].port == self.ports[2])
        self.assertEqual(seen[-1].cluster, "new")
