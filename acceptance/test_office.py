"""The example management system, with the example robots, through crashes and a failover."""

import contextlib
import os
import sqlite3
import subprocess
import sys
import tempfile
import unittest
from typing import Any

import viewq
from cluster import ROOT, Cluster, eventually

ZONE = "wh07"
STEPS = ["pick", "pack", "ship"]


class OfficeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(3))
        self.zone = self.enterContext(viewq.Client(self.cluster.nodes)).zone(ZONE)
        self.file = self.enterContext(tempfile.TemporaryDirectory()) + "/floor.db"

    def start(self, program: str, *arguments: str) -> subprocess.Popen[str]:
        command = [sys.executable, str(ROOT / "examples" / program), ZONE, *arguments]
        settings = os.environ | {"VIEWQ_NODES": self.cluster.nodes}
        process = subprocess.Popen(command, env=settings, stdout=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def office(self, *arguments: str) -> str:
        return self.start("office.py", *arguments).communicate()[0]

    def table(self) -> dict[str, Any]:
        with contextlib.closing(sqlite3.connect(self.file, timeout=60)) as database:
            if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'tasks'").fetchone():
                return {}
            return {row[0]: row[1:] for row in database.execute("SELECT * FROM tasks")}

    def crash_a_mirror(self) -> None:
        before, mirror = self.table(), self.start("office.py", "mirror", self.file)
        eventually(lambda: self.table() != before)
        mirror.kill()
        mirror.wait()

    def test_a_wave_is_shipped_another_recalled_and_the_table_is_exact(self) -> None:
        self.assertEqual(self.office("wave", "early", "8"), "24 tasks were added.\n")
        self.assertEqual(self.office("wave", "early", "10"), "6 tasks were added.\n")
        self.assertEqual(self.office("wave", "late", "1100"), "3300 tasks were added.\n")
        self.assertEqual(self.zone.task("early-0-ship").waiting_for, ["early-0-pack"])
        self.assertEqual(self.zone.queue("pack").blocked, 1110)
        for number in range(4):
            self.start("robot.py", f"robot-{number}", *reversed(STEPS))
        for _ in range(5):
            self.crash_a_mirror()
        self.start("office.py", "mirror", self.file)
        eventually(lambda: self.zone.tag("late").completed)

        self.cluster.kill(self.cluster.sequencer_of(ZONE))
        self.assertIn("were cancelled", self.office("recall", "late"))

        eventually(lambda: (tag := self.zone.tag("late")).completed + tag.cancelled == 3300)
        eventually(lambda: "completed=30" in self.office("progress", "early"))
        self.assertGreater(self.zone.tag("late").cancelled, 1000)
        orders = [f"early-{n}" for n in range(10)] + [f"late-{n}" for n in range(1100)]
        expected = {}
        for order in orders:
            histories = [self.zone.history(f"{order}-{step}") for step in STEPS]
            work = [
                it.position
                for events in histories
                for it in events
                if it.event in ("claimed", "completed")
            ]
            self.assertEqual(work, sorted(work))
            for events in histories:
                last = events[-1]
                expected[last.task] = last.queue, last.tag, last.event, last.worker, len(events)
        eventually(lambda: self.table() == expected)
