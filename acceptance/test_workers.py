"""Holds the workers of Python, asyncio and Java to the same behaviour, as real processes."""

import collections
import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import unittest.mock
import uuid
from collections.abc import Iterable
from pathlib import Path
from typing import ClassVar

import viewq
from cluster import ROOT, Cluster, eventually, java
from cluster import viewq as command
from probe import HEARTBEATS_S

KINDS = ("python", "aio", "java")
ENDLESS = "work 600000"


class Robot:
    def __init__(self, kind: str, *arguments: str) -> None:
        command: list[str | Path] = [sys.executable, ROOT / "acceptance/probe.py", kind]
        if kind == "java":
            command = java("-Xmx128m", "-XX:TieredStopAtLevel=1", ROOT / "acceptance/Probe.java")
        pipe = subprocess.PIPE
        self.said: list[str] = []
        self.process = subprocess.Popen(
            [*command, *arguments], stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, text=True
        )
        self._reader = threading.Thread(target=self._read)
        self._reader.start()

    def await_line(self, start: str) -> None:
        eventually(lambda: self.count(start) or not self._reader.is_alive())
        assert self.count(start), f"It never said {start!r}, and ended with {self.said[-3:]}."

    def count(self, start: str) -> int:
        return sum(line.startswith(start) for line in self.said)

    def moves_s(self) -> list[float]:
        self.await_line("move ")
        return [int(line.split()[-1]) / 1000 for line in self.said if line.startswith("move ")]

    def stop(self, grace_ms: int) -> bool:
        print(grace_ms, file=self.process.stdin, flush=True)
        self.await_line("stop ")
        return "stop true" in self.said

    def kill(self) -> None:
        with self.process:
            self.process.kill()
            self._reader.join()

    def _read(self) -> None:
        for line in self.process.stdout or ():
            self.said.append(line.strip())


def collisions(robots: Iterable[Robot]) -> set[str]:
    """Returns the pallets at which two runs of handlers moved in the same span of time."""
    moves = collections.defaultdict(list)
    for number, robot in enumerate(robots):
        for line in robot.said:
            if line.startswith("move "):
                _, _, pallet, token, at_ms = line.split()
                moves[pallet, number, token].append(int(at_ms))
    spans = sorted((key[0], min(times), max(times)) for key, times in moves.items())
    return {a[0] for a, b in itertools.pairwise(spans) if a[0] == b[0] and b[1] < a[2]}


class FloorTest(unittest.TestCase):
    cluster: ClassVar[Cluster]
    kind = ""

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster(1 if cls.kind else 3))

    def setUp(self) -> None:
        self.zone = self.enterContext(viewq.Client(self.cluster.nodes)).zone(str(uuid.uuid4()))
        self.office = self.zone.open_session()
        self.disk = Path(self.enterContext(tempfile.TemporaryDirectory()), "first")
        self.enterContext(unittest.mock.patch.dict(os.environ, XDG_STATE_HOME=str(self.disk)))

    def start(
        self, name: str = "robot", concurrency: int = 1, kind: str = "", heartbeat: str = "quick"
    ) -> Robot:
        settings = name, str(concurrency), heartbeat
        robot = Robot(kind or self.kind, self.cluster.nodes, self.zone.name, *settings)
        self.addCleanup(robot.kill)
        return robot

    def enqueue(self, **payloads: str) -> None:
        tasks = [viewq.NewTask(payload, id=name, lock=name) for name, payload in payloads.items()]
        self.office.enqueue("q", *tasks)

    def await_state(self, task: str, state: str) -> viewq.Task:
        eventually(lambda: self.zone.task(task).state == state)
        return self.zone.task(task)


class PythonWorkerTest(FloorTest):
    kind = "python"

    def test_each_end_of_a_handler_is_reported(self) -> None:
        self.office.configure("q", max_attempts=2)
        self.enqueue(a="work 0", b="fail 0", c="dead 0", d="huge 0", e="work 0")

        robot = self.start()

        self.assertEqual(self.await_state("e", "completed").result, "done")
        for name, attempts, reason in ("b", 2, "jammed"), ("c", 1, "no such"), ("d", 1, "outcome"):
            task = self.await_state(name, "dead")
            self.assertEqual((task.attempt, robot.count(f"start {name}")), (attempts, attempts))
            self.assertIn(reason, str(task.reason))
        completed, claimed = self.zone.history("a")[2], self.zone.history("b")[1]
        self.assertEqual(completed.position, claimed.position)

    def test_handlers_run_at_once_and_hear_of_a_cancel_and_of_a_loss(self) -> None:
        self.enqueue(a=ENDLESS, b=ENDLESS, c=ENDLESS, d=ENDLESS)
        robot = self.start(concurrency=3)
        eventually(lambda: robot.count("move c") > 10)
        self.assertEqual((robot.count("start"), self.zone.queue("q").ready), (3, 1))

        self.office.cancel("a")
        self.office.release(self.zone.task("b"))

        robot.await_line("stopped a cancelled")
        robot.await_line("stopped b lost")
        self.await_state("a", "cancelled")
        self.assertEqual(robot.count("stopped c"), 0)

    def test_a_task_that_it_claims_again_waits_for_the_handler_that_lost_it(self) -> None:
        self.enqueue(a="deaf 3000")
        robot = self.start(concurrency=2)
        robot.await_line("move a")

        self.office.release(self.zone.task("a"))

        self.assertEqual(self.await_state("a", "completed").attempt, 2)
        self.assertEqual(collisions([robot]), set())

    def test_tasks_that_share_a_lock_with_a_capacity_run_at_once(self) -> None:
        self.office.set_capacity("aisle", 2)
        self.office.enqueue("q", viewq.NewTask(ENDLESS, id="a", locks=["a", "aisle"]))
        robot = self.start(concurrency=2, heartbeat="longest")
        robot.await_line("move a")

        self.office.enqueue("q", viewq.NewTask(ENDLESS, id="b", locks=["b", "aisle"]))

        robot.await_line("move b")
        self.assertEqual(robot.count("stopped"), 0)

    def test_a_task_waits_for_the_handler_that_lost_any_of_its_locks(self) -> None:
        self.office.enqueue("q", viewq.NewTask(ENDLESS, id="a", locks=["a", "pallet"]))
        robot = self.start(concurrency=2, heartbeat="longest")
        robot.await_line("move a")
        self.office.enqueue("q", viewq.NewTask(ENDLESS, id="b", locks=["b", "pallet"]))
        self.office.cancel("a")

        self.office.release(self.zone.task("a"))

        robot.await_line("start b")
        self.assertLess(robot.said.index("stopped a lost"), robot.said.index("start b false"))

    def test_it_renews_a_lease_until_it_is_paused_and_then_moves_no_more(self) -> None:
        self.office.configure("q", lease_ms=3000, on_overdue="requeue")
        self.enqueue(a=ENDLESS, b="deaf 600000")
        first = self.start("first", concurrency=2)
        eventually(lambda: first.count("move a") > 200)
        self.assertEqual(self.zone.task("a").attempt, 1)

        first.process.send_signal(signal.SIGSTOP)
        second = self.start("second", concurrency=2)
        eventually(lambda: second.count("move a") > 1 and second.count("move b") > 1)
        moves = first.count("move b")
        first.process.send_signal(signal.SIGCONT)

        first.await_line("stopped a l")  # It has lapsed, or is known to be lost.
        eventually(lambda: first.count("move b") > moves + 2)
        self.assertEqual(collisions([first, second]), {"b"})  # That handler never checks.

    def test_an_idle_worker_that_has_stopped_takes_nothing(self) -> None:
        self.enqueue(a="work 0")
        robot = self.start()
        self.await_state("a", "completed")

        self.assertTrue(robot.stop(0))

        self.enqueue(b="work 0")
        self.assertEqual([(it.id, it.attempt) for it in self.office.claim("q")], [("b", 1)])

    def test_a_stop_lets_a_handler_finish_within_the_grace(self) -> None:
        self.enqueue(a="work 2000", b="work 0")
        robot = self.start()
        robot.await_line("start a")

        self.assertTrue(robot.stop(100_000))

        self.assertEqual((self.zone.task("a").state, self.zone.task("b").attempt), ("completed", 0))

    def test_a_stop_gives_back_uncounted_all_but_what_a_handler_still_moves(self) -> None:
        self.office.configure("q", max_attempts=1)
        self.enqueue(a=ENDLESS, b="deaf 600000")
        robot = self.start(concurrency=2)
        eventually(lambda: robot.count("start") == 2)

        self.assertFalse(robot.stop(100))

        self.assertIn("stopped a stopping", robot.said)
        self.assertEqual([self.zone.task(name).state for name in "ab"], ["ready", "claimed"])

    def test_a_successor_resumes_a_task_once_the_first_of_its_name_has_stopped(self) -> None:
        self.office.configure("q", lease_ms=10_000)
        self.enqueue(a=ENDLESS)
        first = self.start()
        first.await_line("start a false")

        second = self.start()
        eventually(lambda: self.zone.task("a").resumed)
        superseded_s = time.time()

        second.await_line("move a")
        first.await_line("failed session_superseded")
        self.assertLess(first.moves_s()[-1], superseded_s + 2 * HEARTBEATS_S["quick"])
        self.assertIn("stopped a lost", first.said)
        self.assertIn("start a true", second.said)
        self.assertEqual(collisions([first, second]), set())

    def test_a_successor_waits_out_the_lease_of_a_process_that_may_be_cut_off(self) -> None:
        self.office.configure("q", lease_ms=3000)
        self.enqueue(a=ENDLESS)
        lease_ends_s = time.time() + 12
        self.zone.open_session("robot").claim("q", lease_ms=12_000)
        brief = self.start()  # Its own, shorter lease must not shorten the next one's wait.
        eventually(lambda: self.zone.task("a").resumed)
        time.sleep(0.5)
        brief.kill()

        self.assertGreater(self.start().moves_s()[0], lease_ends_s - 0.1)

    def test_it_resumes_at_once_only_where_its_predecessor_has_let_the_lock_go(self) -> None:
        self.office.configure("q", lease_ms=3_600_000)
        self.enqueue(a=ENDLESS)
        robots = [self.start()]
        robots[-1].await_line("move a")
        robots[-1].kill()
        robots.append(self.start())
        robots[-1].await_line("move a")

        robots[-1].process.send_signal(signal.SIGSTOP)
        robots.append(self.start())
        self.assert_waits(robots[-1], resumed=2)
        robots[-2].kill()
        eventually(lambda: robots[-1].count("move a") > 50)  # It has renewed, and noted that.

        # This is the first opening since the notes, so only the copying speaks against them.
        robots[-1].process.send_signal(signal.SIGSTOP)
        os.environ["XDG_STATE_HOME"] = str(shutil.copytree(self.disk, self.disk.with_name("copy")))
        robots.append(self.start())
        self.assert_waits(robots[-1], resumed=3)

        # The process on the copy may begin to move, so the original's notes are out of date.
        robots[-2].kill()
        os.environ["XDG_STATE_HOME"] = str(self.disk)
        self.assert_waits(self.start(), resumed=4)
        self.assertEqual(collisions(robots), set())

    def assert_waits(self, robot: Robot, resumed: int) -> None:
        eventually(lambda: self.zone.task("a").resumed == resumed)
        time.sleep(1.5)
        self.assertEqual(robot.said, [])

    def test_a_worker_that_was_stopped_without_a_network_never_opens_a_session(self) -> None:
        self.enqueue(a=ENDLESS)
        spare = self.zone.open_session("robot")
        [task] = spare.claim("q")
        self.cluster.silence("n1")
        self.addCleanup(self.cluster.mend)
        robot = self.start()
        time.sleep(4)  # Mostly enough for it to begin its opening.
        robot.stop(0)
        robot.await_line("returned")

        self.cluster.mend()

        time.sleep(3)
        self.assertEqual(spare.extend(task).state, "claimed")

    def test_a_handler_that_stops_its_worker_and_returns_has_done_its_task(self) -> None:
        self.enqueue(a="quit 0", b="work 0")

        robot = self.start()

        robot.await_line("returned")
        self.assertEqual(self.await_state("a", "completed").attempt, 1)
        self.assertEqual(self.zone.task("b").attempt, 0)

    def test_a_stop_from_on_completed_lets_other_handlers_finish(self) -> None:
        self.enqueue(a="work 2000", b="last 0", c="work 0")

        robot = self.start(concurrency=2)

        robot.await_line("returned")
        states = [self.zone.task(name).state for name in "abc"]
        self.assertEqual((states, robot.count("start")), (["completed", "completed", "ready"], 2))

    def test_the_longest_sleep_and_heartbeat_are_long(self) -> None:
        self.enqueue(a="sleep 0")
        robot = self.start(heartbeat="longest")
        robot.await_line("start a")
        time.sleep(1)

        robot.stop(0)

        robot.await_line("stopped a stopping")
        self.await_state("a", "ready")
        _, claimed, requeued = self.zone.history("a")
        self.assertLess(requeued.position - claimed.position, 50)

    def test_a_delay_may_have_a_fraction(self) -> None:
        self.enqueue(a="later 0")

        self.start()

        self.assertEqual(self.await_state("a", "delayed").reason, "busy")

    def test_its_own_stop_may_be_wrapped_but_another_jobs_is_a_crash(self) -> None:
        self.office.configure("q", max_attempts=2)
        self.enqueue(a="wrap 600000", b="foreign 0")
        robot = self.start()
        robot.await_line("move a")

        self.office.cancel("a")

        self.await_state("a", "cancelled")
        self.assertEqual(self.zone.history("a")[-1].reason, "stopped on request")
        self.assertEqual((self.await_state("b", "dead").attempt, robot.count("start b")), (2, 2))

    def test_a_task_that_keeps_crashing_it_dies(self) -> None:
        self.office.configure("q", max_attempts=1, lease_ms=3000)
        self.enqueue(a="crash 0", b="work 0")
        for _ in range(4):
            self.assertEqual(self.start().process.wait(100), 9)

        self.start()

        self.await_state("b", "completed")
        self.assertIn("restarted 4 times", str(self.await_state("a", "dead").reason))


class AioWorkerTest(PythonWorkerTest):
    kind = "aio"


class JavaWorkerTest(PythonWorkerTest):
    kind = "java"


class RestoredFloorTest(FloorTest):
    kind = "all"

    def test_a_finished_task_that_a_restore_brings_back_waits_for_the_resume(self) -> None:
        self.office.configure("q", lease_ms=6000)
        self.enqueue(a=ENDLESS, b=ENDLESS, c=ENDLESS)
        robots = [self.start(kind, kind=kind) for kind in KINDS]
        for robot in robots:
            robot.await_line("move")
        site, backup = self.cluster.directory, self.cluster.directory.with_name("backup")
        command("backup", backup, "--cluster", site)
        self.office.cancel_all(queue="q")
        eventually(lambda: self.zone.queue("q").cancelled == len(KINDS))
        self.cluster.kill("n1")
        shutil.rmtree(site)
        command("init", site, "--nodes", self.cluster.nodes, "--groups", "4", "--for-restore")
        command("restore", backup, site)
        for robot in robots:
            robot.said.clear()

        self.cluster.mend()
        time.sleep(10)  # Longer than a worker waits out the lease of a task that it finds held.
        self.assertEqual([robot.count("start") for robot in robots], [0] * len(robots))
        command("resume", "--cluster", site)

        for robot in robots:
            robot.await_line("start")
            self.assertRegex(robot.said[0], "start . true")


class FaultyFloorTest(FloorTest):
    def test_no_two_robots_go_to_one_pallet_while_they_and_the_servers_fail(self) -> None:
        dice = random.Random(1)
        self.office.configure("q", lease_ms=1000, on_overdue="requeue", max_attempts=1000)
        robots = {kind: self.start(kind, 3, kind) for kind in KINDS}
        past: list[Robot] = []
        faults = list(itertools.product(KINDS, ("pause", "kill", "server"))) * 2
        for kind, fault in faults:
            tasks = [viewq.NewTask("work 200", lock=f"p{dice.randrange(12)}") for _ in range(60)]
            self.office.cancel(self.office.enqueue("q", *tasks)[-1].id)
            time.sleep(0.2 + dice.random() / 2)
            if fault == "pause":
                robots[kind].process.send_signal(signal.SIGSTOP)
                time.sleep(2)
                robots[kind].process.send_signal(signal.SIGCONT)
            elif fault == "kill":
                robots[kind].kill()
                past.append(robots[kind])
                robots[kind] = self.start(kind, 3, kind)
            else:
                harm = dice.choice([self.cluster.kill, self.cluster.silence])
                harm(self.cluster.sequencer_of(self.zone.name))
                time.sleep(1)
                self.cluster.mend()

        total = 60 * len(faults)
        eventually(lambda: (queue := self.zone.queue("q")).completed + queue.cancelled == total)
        self.assertLessEqual(self.zone.queue("q").cancelled, len(faults))
        self.assertEqual([robot.stop(10_000) for robot in robots.values()], [True] * len(KINDS))
        past += robots.values()
        self.assertEqual(collisions(past), set())
        self.assertTrue(any(robot.count("stopped") for robot in past))
