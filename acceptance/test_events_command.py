"""`viewq events` must leave a script with a cursor that neither skips nor goes stale."""

import json
import os
import select
import subprocess
import unittest
from pathlib import Path

import viewq
from cluster import PATIENCE_S, ROOT, Cluster, eventually


class EventsCommandTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster(1))

    def enqueue(self, zone: str, task: str) -> None:
        with viewq.Client(self.cluster.nodes, timeout_s=PATIENCE_S) as client:
            client.zone(zone).open_session().enqueue("q", viewq.NewTask(0, id=task))

    def start(self, output: Path, *options: str) -> subprocess.Popen[str]:
        command = [str(ROOT / "viewq"), "events", "--nodes", self.cluster.nodes, *options]
        with output.open("w") as out:
            process = subprocess.Popen(command, stdout=out, stderr=subprocess.PIPE, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process

    def test_a_follower_that_is_stopped_says_where_to_go_on(self) -> None:
        output = self.cluster.directory / "stopped"
        self.enqueue("stopped", "first")
        follower = self.start(output, "stopped", "--follow")
        eventually(lambda: "first" in output.read_text())
        follower.terminate()
        said = follower.communicate()[1]
        self.assertIn("--after=", said)

        self.enqueue("stopped", "second")
        self.start(output, "stopped", said.split()[-1]).communicate()
        self.assertEqual([line.split()[3] for line in output.read_text().splitlines()], ["second"])

    def test_a_quiet_zones_cursor_moves_past_other_zones_events(self) -> None:
        output = self.cluster.directory / "quiet"
        self.enqueue("quiet", "only")
        self.start(output, "quiet", "--follow", "--json")
        eventually(lambda: "only" in output.read_text())
        self.enqueue("busy", "other")
        eventually(lambda: output.read_text().count("\n") >= 2)
        first, second = map(json.loads, output.read_text().splitlines()[:2])
        self.assertEqual(second["events"], [])
        self.assertNotEqual(second["next"], first["next"])

    def test_no_cursor_is_given_past_events_that_could_not_be_written(self) -> None:
        self.enqueue("full", "lost")
        reader = self.start(Path("/dev/full"), "full")
        self.assertNotIn("--after=", reader.communicate()[1])

    def piped(
        self, zone: str, *options: str, errors: int = subprocess.PIPE
    ) -> subprocess.Popen[str]:
        """Returns once events are in the pipe."""
        self.enqueue(zone, "first")
        command = [str(ROOT / "viewq"), "events", "--nodes", self.cluster.nodes, zone, *options]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True)
        self.enterContext(process)
        self.addCleanup(process.kill)
        assert process.stdout is not None
        select.select([process.stdout], [], [], PATIENCE_S)
        return process

    def test_a_pipes_reader_gets_a_cursor_only_if_it_stays_to_the_end(self) -> None:
        self.assertIn("--after=", self.piped("whole").communicate()[1])

        events = self.piped("quit", "--timeout=10m")
        assert events.stdout is not None
        assert events.stderr is not None
        events.stdout.close()

        self.assertIn("no cursor", events.stderr.read())

    def test_a_pipe_at_a_terminal_gets_none_since_a_pager_reads_ahead(self) -> None:
        screen, terminal = os.openpty()
        self.addCleanup(os.close, screen)
        self.addCleanup(os.close, terminal)

        self.piped("paged", errors=terminal).communicate()

        self.assertIn(b"no cursor", os.read(screen, 4096))

    def test_a_program_that_reads_only_after_the_end_gets_its_cursor(self) -> None:
        events = self.piped("later")
        events.wait(PATIENCE_S)

        self.assertRegex(events.communicate()[1], "still unread.* --after=")
