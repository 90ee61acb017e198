"""The Python client and the two robots against a real, secure cluster."""

import collections
import faulthandler
import functools
import os
import re
import signal
import ssl
import subprocess
import threading
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import viewq
from cluster import PATIENCE_S, ROOT, Cluster, eventually, java
from viewq import NewTask


class PythonClientTest(unittest.TestCase):
    cluster: Cluster
    token: str

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster(3, "--secure"))
        cls.token = cls.cluster.token("admin", "tests")

    def setUp(self) -> None:
        self.addCleanup(self.cluster.mend)
        self.zone = self.zone_through(self.cluster.nodes)
        self.office = self.zone.open_session()

    def zone_through(self, nodes: str, token: str = "") -> viewq.Zone:
        client = viewq.Client(
            nodes, ca=self.cluster.ca, token=token or self.token, timeout_s=PATIENCE_S
        )
        return self.enterContext(client).zone(self._testMethodName)

    def test_only_the_cluster_of_the_given_id_answers(self) -> None:
        def queues(cluster_id: str) -> list[viewq.Queue]:
            nodes, ca = self.cluster.nodes, self.cluster.ca
            with viewq.Client(nodes, ca=ca, token=self.token, cluster_id=cluster_id) as client:
                return client.zone("unused").queues()

        settings = (self.cluster.directory / "client.toml").read_text()
        self.assertEqual(queues(re.findall(r'cluster_id = "(.*)"', settings)[0]), [])
        with self.assertRaisesRegex(viewq.AccessError, "wrong_cluster"):
            queues("0123456789abcdef")

    def test_every_verb_and_read(self) -> None:
        zone, robot, odd = self.zone, self.zone.open_session("r/1"), "a/b +%?#倉"
        self.assertEqual(self.office.configure("q", max_attempts=1).max_attempts, 1)
        payload = [Decimal("1.10"), 12345678901234567890]
        self.office.enqueue("q", NewTask(payload, id=odd, lock=odd), NewTask(None, id="b"))
        self.assertFalse(self.office.enqueue("q", NewTask(0, id="b"))[0].created)

        (first,) = robot.claim("q", lease_ms=60_000)
        self.assertEqual(str(first.payload), "[1.10, 12345678901234567890]")
        self.assertEqual([held.id for held in zone.held_by("r/1")], [odd])
        self.assertEqual(zone.lock(odd), zone.task(odd))
        with self.assertRaises(viewq.TaskError) as caught:
            self.office.claim_task(odd)
        self.assertEqual((caught.exception.state, caught.exception.holder), ("claimed", "r/1"))
        self.office.cancel(odd)
        self.assertTrue(robot.extend(first).cancel_requested)
        (second,) = robot.complete(first, first.payload, next_from="q")
        self.assertEqual(str(zone.task(odd).result), str(first.payload))
        self.assertIsNone(zone.lock(odd))

        self.assertEqual(robot.requeue(second, reason="jammed").state, "dead")
        self.assertEqual(self.office.release("b").state, "ready")
        self.office.update("b", queue="other", priority=-1)
        self.office.enqueue("other", *[NewTask(index) for index in range(250)])
        self.assertEqual([task.payload for task in zone.tasks("other")], [None, *range(250)])
        self.assertEqual(zone.queues(), [zone.queue("other"), zone.queue("q")])

    def test_a_release_spares_the_next_holder(self) -> None:
        self.office.enqueue("q", NewTask(0, id="t"))
        self.zone.open_session("lost").claim("q")
        with self.assertRaises(viewq.TaskError):
            self.office.release("t")
        seen = self.zone.task("t")
        self.assertEqual(self.office.release(seen).state, "ready")
        self.zone.open_session("next").claim("q")
        with self.assertRaises(viewq.TaskError) as caught:
            self.office.release(seen)
        self.assertEqual(caught.exception.holder, "next")

    def test_a_task_that_was_read_as_ready_is_unavailable_for_a_release(self) -> None:
        self.office.enqueue("q", NewTask(0, id="t"))
        with self.assertRaisesRegex(viewq.TaskError, "task_unavailable") as caught:
            self.office.release(self.zone.task("t"))
        self.assertEqual(caught.exception.state, "ready")

    def test_a_claim_takes_all_of_a_tasks_locks_or_none(self) -> None:
        self.office.set_capacity("aisle", 2)
        self.office.enqueue("q", *(NewTask(0, id=it, locks=[it, "aisle"]) for it in "abc"))

        claims = self.zone.open_session("robot").claim("q", max=3)

        self.assertEqual([it.locks for it in claims], [["a", "aisle"], ["b", "aisle"]])
        aisle = self.zone.lock_info("aisle")
        self.assertEqual((aisle.capacity, aisle.held), (2, 2))
        self.assertEqual([it.id for it in aisle.holders], ["a", "b"])
        self.assertEqual(self.zone.lock_info("c"), viewq.Lock("c", 1, 0, []))
        self.assertEqual(self.zone.history("c")[0].locks, ["c", "aisle"])
        with self.assertRaisesRegex(viewq.TaskError, "'aisle'") as caught:
            self.office.claim_task("c")
        self.assertEqual((caught.exception.locks, caught.exception.holder), (["aisle"], "robot"))

    def test_an_order_gains_one_line_and_loses_another(self) -> None:
        pack = NewTask(0, id="pack", after=["a"], on_cancelled="continue", tag="w")
        ship = NewTask(0, id="ship", after=["pack"], tag="w")
        self.office.enqueue("q", NewTask(0, id="a"), NewTask(0, id="b"), pack, ship)

        self.office.update("pack", add_after=["b"])
        self.office.cancel("a")

        listed = [(it.waiting_for, it.on_cancelled) for it in self.zone.tagged("w", "blocked")]
        self.assertEqual(listed, [(["b"], "continue"), (["pack"], "cancel")])
        for task, cause in ("pack", "cycle"), ("b", "not_blocked"):
            with self.assertRaises(viewq.TaskError) as caught:
                self.office.update(task, add_after=["ship"])
            self.assertEqual(caught.exception.cause, cause)

    def test_tasks_with_ids_need_no_session(self) -> None:
        tasks = NewTask(None, id="a"), NewTask(0, id="b", after=["a"])
        self.zone.enqueue("q", *tasks)

        again = self.zone.enqueue("q", *tasks)

        self.assertEqual(
            [(it.created, it.state) for it in again], [(False, "ready"), (False, "blocked")]
        )
        with self.assertRaisesRegex(viewq.ViewqError, "every task needs an `id`"):
            self.zone.enqueue("q", NewTask(0, id="c"), NewTask(0))
        self.assertEqual(self.zone.queue("q").ready, 1)

    def test_a_waiting_claim_is_served_once_an_aisle_opens(self) -> None:
        self.office.set_capacity("aisle", 0)
        self.office.enqueue("q", NewTask(0, id="t", locks=["pallet", "aisle"]))
        robot = self.zone.open_session("robot")
        self.assertEqual(robot.claim("q"), [])
        with ThreadPoolExecutor() as threads:
            claim = threads.submit(robot.claim, "q", wait_ms=60_000)
            self.office.set_capacity("aisle", 1)
            self.assertEqual([it.id for it in claim.result()], ["t"])

    def test_a_release_spares_a_task_that_only_looks_as_it_did(self) -> None:
        robot = self.zone.open_session("robot")
        self.office.configure("q", max_attempts=1)
        self.office.enqueue("q", NewTask(0, id="t", lock="pallet"))
        (first,) = robot.claim("q")
        earlier = [self.zone.task("t"), self.zone.lock("pallet"), *self.zone.tasks("q", "claimed")]
        robot.requeue(first)
        self.office.release("t")
        robot.claim("q")
        uncancelled = self.zone.task("t")
        for seen in earlier:
            assert seen is not None
            self.assertEqual((seen.holder, seen.attempt), (uncancelled.holder, uncancelled.attempt))
            with self.assertRaises(viewq.TaskError):
                self.office.release(seen)

        self.office.cancel("t")
        with self.assertRaises(viewq.TaskError):
            self.office.release(uncancelled)
        self.assertEqual(self.office.release(self.zone.task("t")).state, "cancelled")

    def test_a_repeated_id(self) -> None:
        tasks = NewTask(0, id="t"), NewTask(0, id="t"), NewTask(1, id="t")
        self.assertEqual(
            [(it.created, it.state, it.conflict) for it in self.office.enqueue("q", *tasks)],
            [(True, None, False), (False, "ready", False), (False, "ready", True)],
        )
        self.office.cancel("t")
        self.assertEqual(self.office.enqueue("q", tasks[2])[0].state, "cancelled")
        self.assertTrue(self.office.enqueue("q", tasks[2], reopen_cancelled=True)[0].created)

    def test_resolve_and_supersession(self) -> None:
        saved: list[str] = []
        old = self.zone.open_session("robot", before_send=saved.append)
        old.enqueue("q", NewTask(0))
        old.claim("q")

        self.assertEqual(len(self.zone.open_session("robot").held), 1)
        self.assertEqual(getattr(self.zone.resolve(saved[-1]), "status", None), 200)
        self.assertIsNone(self.zone.resolve(f"{self.office.id}:99"))
        with self.assertRaises(viewq.SessionEndedError):
            old.claim("q")

    def test_tokens_and_certificates_are_checked(self) -> None:
        device = self.zone_through(self.cluster.nodes, self.cluster.token("device", "robot"))
        with self.assertRaisesRegex(viewq.AccessError, "forbidden"):
            device.open_session("robot").enqueue("q", NewTask(0))
        with self.assertRaisesRegex(viewq.AccessError, "unauthenticated"):
            self.zone_through(self.cluster.nodes, "forged").queues()
        trusts_nobody = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        with self.assertRaisesRegex(viewq.AccessError, "CERTIFICATE_VERIFY_FAILED"):
            viewq.Client(self.cluster.nodes, ca=trusts_nobody).zone("z").queues()
        with self.assertRaisesRegex(viewq.ViewqError, "only TLS"):
            viewq.Client(self.cluster.nodes).zone("z").queues()

    def test_exactly_once_through_a_killed_sequencer(self) -> None:
        self.work_through(self.cluster.kill)

    def test_exactly_once_through_a_silent_sequencer(self) -> None:
        self.work_through(self.cluster.silence)

    def work_through(self, fault: Callable[[str], None]) -> None:
        """Each device is told of one node only. Tasks have no ids, so a repeat would show."""
        victim = self.cluster.sequencer_of(self.zone.name)
        addresses = [*self.cluster.addresses.values(), *[self.cluster.addresses[victim]] * 3]
        sent: list[str] = []
        completed: list[str] = []
        rounds = collections.Counter(dict.fromkeys(range(len(addresses)), 0))
        stop = threading.Event()

        def work(device: int) -> None:
            session = self.zone_through(addresses[device]).open_session(f"robot-{device}")
            while not stop.is_set():
                sent.append(payload := f"{device}-{rounds[device]}")
                session.enqueue("q", NewTask(payload))
                (task,) = session.claim("q")
                session.complete(task)
                completed.append(task.payload)
                rounds[device] += 1

        def all_advance() -> None:
            before = rounds.copy()
            eventually(
                lambda: (
                    any(run.done() for run in runs)
                    or all(rounds[device] > before[device] + 30 for device in rounds)
                )
            )

        with ThreadPoolExecutor(len(addresses)) as pool:
            runs = [pool.submit(work, device) for device in rounds]
            try:
                all_advance()
                fault(victim)
                all_advance()
                self.cluster.mend()
                all_advance()
            finally:
                stop.set()
        for run in runs:
            run.result()
        self.assertCountEqual(completed, sent)
        queue = self.zone.queue("q")
        self.assertEqual((queue.ready, queue.claimed, queue.completed), (0, 0, len(sent)))

    def test_a_waiting_claim_moves_from_a_silent_node(self) -> None:
        robot = self.zone_through(self.cluster.addresses["n3"]).open_session("robot")
        self.assertEqual(robot.claim("q", wait_ms=1_500), [])
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(robot.claim, "q", wait_ms=60_000)
            self.cluster.silence("n3")
            self.office.enqueue("q", NewTask(0, id="a"))
            self.assertEqual([task.id for task in waiting.result(timeout=50)], ["a"])

    def test_a_wait_among_very_many_priorities_is_a_bound(self) -> None:
        self.office.enqueue("q", *(NewTask(0, priority=n) for n in range(100)))
        self.assertFalse(self.zone.queue("q").oldest_ready_is_bound)
        self.office.enqueue("q", NewTask(0, priority=100))
        self.assertTrue(self.zone.queue("q").oldest_ready_is_bound)

    def test_a_tasks_times_and_history(self) -> None:
        before = datetime.now(UTC) - timedelta(seconds=1)
        robot = self.zone.open_session("robot")
        self.office.enqueue("q", NewTask(0, id="a"))
        self.assertIsNotNone(self.zone.queue("q").oldest_ready_ms)
        (claim,) = robot.claim("q")
        robot.complete(claim, result=Decimal("1.10"))

        task, history = self.zone.task("a"), self.zone.history("a")
        self.assertEqual([it.event for it in history], ["enqueued", "claimed", "completed"])
        times = [claim.enqueued_at, task.claimed_at, task.finished_at]
        self.assertEqual([it.at for it in history], times)
        self.assertLess(before, history[0].at)
        self.assertEqual((history[-1].worker, str(history[-1].result)), ("robot", "1.10"))

    def test_readers_get_every_event_once_while_nodes_die(self) -> None:
        nodes, ca = self.cluster.nodes, self.cluster.ca
        client = self.enterContext(viewq.Client(nodes, ca=ca, token=self.token))
        ids = [f"t{n}" for n in range(60)]

        def follow(events: Callable[..., viewq.EventPage]) -> list[str]:
            seen: list[str] = []
            after = None
            while ids[-1] not in seen:
                page = events(after, limit=7, wait_ms=60_000)
                seen += [event.task for event in page.events]
                after = page.next
            return seen

        with ThreadPoolExecutor(2) as pool:
            of_all = functools.partial(client.events, zone_prefix=self.zone.name)
            readers = [pool.submit(follow, it) for it in (self.zone.events, of_all)]
            for number, node in enumerate(["n1", "n2", "n3"]):
                self.cluster.kill(node)
                for task in ids[20 * number : 20 * (number + 1)]:
                    self.office.enqueue("q", NewTask(0, id=task))
                self.cluster.mend()
            self.assertEqual([reader.result(PATIENCE_S) for reader in readers], [ids, ids])

    def test_the_python_robot(self) -> None:
        self.watch_robot([ROOT / "examples/robot.py"])

    def test_the_java_robot(self) -> None:
        self.watch_robot(java("--source", "11", ROOT / "examples/Robot.java"))

    def watch_robot(self, command: list[str | Path]) -> None:
        # If one of the test's own calls hangs, this shows where.
        faulthandler.dump_traceback_later(4 * PATIENCE_S)
        self.addCleanup(faulthandler.cancel_dump_traceback_later)
        self.office.enqueue("pick", *[NewTask(n, id=f"t{n}") for n in range(6)])
        self.zone.open_session("robot").claim("pick", max=2, lease_ms=3000)  # Before its reboot.
        self.office.cancel("t0")
        environment = os.environ | {
            "VIEWQ_NODES": self.cluster.nodes,
            "VIEWQ_CA": str(self.cluster.ca),
            "VIEWQ_TOKEN": self.cluster.token("device", "robot"),
        }
        command = [*command, self.zone.name, "robot"]
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as robot:
            try:
                eventually(lambda: self.zone.queue("pick").completed or robot.poll() is not None)
                self.cluster.kill(self.cluster.sequencer_of(self.zone.name))
                self.assertIsNone(robot.poll())
                eventually(lambda: self.zone.queue("pick").completed == 5)
                robot.send_signal(signal.SIGTERM)
                said = robot.communicate(timeout=PATIENCE_S)[0]
            finally:
                robot.kill()
        self.assertIn("stopped 't0'", said)
        self.assertEqual([said.count(f"picking 't{n}'") for n in range(6)], [1] * 6)
