"""The site is the first node, and its standby the second."""

import concurrent.futures
import dataclasses
import threading
import unittest.mock

import viewq
from scripted import LOST, OPENED, ScriptedTest, Step, eventually, last_release, promotion, refusal


class StandbySiteTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(unittest.mock.patch("viewq.standby_site._FIRST_S", (0, 0)))
        self.enterContext(unittest.mock.patch("viewq.standby_site._INTERVAL_S", (0.1, 0.1)))

    def place_zone(self, version: str, *, at: int, standby: int) -> None:
        nodes, spares = ([{"host": "127.0.0.1", "port": self.ports[it]}] for it in (at, standby))
        page = {"nodes": nodes, "standby_nodes": spares}
        self.script.placement = Step(body=page, headers=f"Viewq-Map: {version}\r\n")

    def open(self, client: viewq.Client) -> viewq.Session:
        self.play(dataclasses.replace(OPENED, headers="Viewq-Map: c:1\r\n"))
        self.zone = self.enterContext(client).zone("z")
        return self.zone.open_session("w")

    def session_that_knows_the_standby(self, timeout_s: float) -> viewq.Session:
        self.place_zone("c:1", at=0, standby=1)
        client = viewq.Client(self.nodes[0], timeout_s=timeout_s)
        session = self.open(client)
        discovery = client._transport._discovery
        eventually(lambda: discovery and discovery.standby_site.learned)
        self.script.fixed[self.ports[0]] = LOST
        return session

    def test_a_call_finds_the_promoted_site_through_the_map(self) -> None:
        session = self.session_that_knows_the_standby(timeout_s=20)
        self.place_zone("c:2", at=1, standby=0)
        seen = self.play(Step(headers="Viewq-Map: c:2\r\n"))

        self.assertEqual(session.cancel("a").state, "ready")
        self.assertEqual(seen[-1].port, self.ports[1])

    def test_a_survivor_without_a_majority_does_not_keep_the_client_from_it(self) -> None:
        session = self.session_that_knows_the_standby(timeout_s=20)
        no_quorum = dataclasses.replace(refusal(503, "no_quorum"), headers="Viewq-Map: c:1\r\n")
        self.script.fixed[self.ports[0]] = no_quorum
        self.place_zone("c:2", at=1, standby=0)
        self.play(Step(headers="Viewq-Map: c:2\r\n"))

        self.assertEqual(session.cancel("a").state, "ready")

    def test_a_standby_that_is_not_promoted_gets_no_call(self) -> None:
        session = self.session_that_knows_the_standby(timeout_s=3)
        seen = self.play(Step())

        self.assertRaises(viewq.OutcomeUnknownError, session.cancel, "a")
        self.assertEqual({each.port for each in seen}, {self.ports[0]})

    def test_a_token_that_the_standby_refuses_is_why_a_call_times_out(self) -> None:
        self.session_that_knows_the_standby(timeout_s=3)
        self.script.placement = refusal(401, "unauthenticated")

        self.assertRaises(viewq.AccessError, self.zone.task, "a")

    def test_it_also_ends_a_worker_whose_calls_have_no_timeout(self) -> None:
        self.session_that_knows_the_standby(timeout_s=3)
        self.script.placement = refusal(401, "unauthenticated")
        worker = viewq.Worker(self.zone, "w", "q", print)
        running = self.enterContext(concurrent.futures.ThreadPoolExecutor()).submit(worker.run)
        self.addCleanup(worker.stop)

        self.assertIsInstance(running.exception(60), viewq.AccessError)

    def test_a_new_client_finds_it_through_the_nodes_that_it_was_given(self) -> None:
        self.script.fixed[self.ports[0]] = LOST
        self.place_zone("c:2", at=2, standby=0)

        self.open(viewq.Client(self.nodes[0], standby_nodes=self.nodes[1], timeout_s=20))

        self.assertEqual(self.script.seen[-1].port, self.ports[2])

    def test_requests_repeat_the_promotions_of_the_newest_map_that_named_any(self) -> None:
        for stamp, named, repeated in (
            ("c:5", "c:2=5", "c:2=5"),
            ("c:4", "c:2=3", "c:2=5"),  # An old side.
            ("c:9", "c:2=8", "c:2=8"),  # An undoing.
            ("c:12", "", "c:2=8"),  # The old data has been discarded.
            ("d:3", "d:2=3", "d:2=3"),  # A restored cluster.
        ):
            seen = self.play(Step(headers=promotion(stamp, named)), Step())
            self.session.cancel("a")
            self.session.cancel("a")
            self.assertEqual(seen[-1].promoted, repeated)

    def test_the_old_sides_answer_to_an_earlier_copy_does_not_count(self) -> None:
        followed = threading.Event()
        old = Step(body={"state": "dead"}, headers=promotion("c:1", ""), stall=(0, followed.wait))
        new = Step(headers=promotion("c:5", "c:2=5"))
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 30))
        self.enterContext(unittest.mock.patch("viewq.nodes.MAX_HEDGE_S", 30))
        self.play(OPENED)
        zone = self.connect(timeout_s=20)
        session, other = zone.open_session("w"), zone.open_session("x")
        seen = self.play(old, new)

        with concurrent.futures.ThreadPoolExecutor() as threads:
            earlier = threads.submit(session.cancel, "a")
            eventually(lambda: seen)
            other.cancel("b")
            followed.set()
            self.assertEqual(earlier.result().state, "ready")

    def follow_a_promotion(self) -> Step:
        host = Step(headers=promotion("c:5", "c:2=5"))
        self.play(host)
        self.session.cancel("a")
        return host

    def test_an_old_side_of_the_last_release_is_made_to_refuse_every_copy(self) -> None:
        host, old = self.follow_a_promotion(), last_release("c:1", "dead")
        seen = self.play(*[old] * 12, host)

        self.assertEqual(self.session.cancel("a").state, "ready")
        self.assertEqual({each.cluster for each in seen}, {"+promoted"})

    def test_nodes_of_the_last_release_serve_if_they_have_the_new_map(self) -> None:
        self.follow_a_promotion()
        for stamp in "c:5", "c:6", "d:1":  # The last is of a restored cluster.
            self.play(last_release(stamp, "dead"))
            self.assertEqual(self.session.cancel("a").state, "dead")

    def test_an_old_side_that_shares_an_address_with_such_nodes_is_not_believed(self) -> None:
        self.session = self.session_at(self.nodes[0])
        host, old = self.follow_a_promotion(), last_release("c:1", "dead")
        seen = self.play(last_release("c:5", "done"), old, old, host)

        self.assertEqual(self.session.cancel("a").state, "ready")
        self.assertEqual([bool(each.cluster) for each in seen], [True, False, True, True])

    def test_another_site_of_the_last_release_works_on_while_it_is_cut_off(self) -> None:
        elsewhere = dataclasses.replace(
            refusal(503, "no_quorum"), headers=promotion("c:5", "c:2=5")
        )
        self.play(elsewhere, last_release("c:1", "dead"))

        for _ in range(2):
            self.assertEqual(self.session.cancel("a").state, "dead")

    def test_wrong_settings_are_refused_at_once(self) -> None:
        with self.assertRaisesRegex(ValueError, "HOST:PORT"):
            viewq.Client(self.nodes, standby_nodes="hq")
        with self.assertRaisesRegex(ValueError, "discover"):
            viewq.Client(self.nodes, standby_nodes=self.nodes, discover=False)
