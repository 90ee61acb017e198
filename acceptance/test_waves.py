"""Waves on a real, secure cluster: through HTTP, the Python client and the command line."""

import json
import threading
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import viewq
from cluster import PATIENCE_S, Cluster, eventually
from cluster import viewq as command
from viewq import NewTask


class WavesTest(unittest.TestCase):
    cluster: Cluster
    token: str

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster(3, "--secure"))
        cls.token = cls.cluster.token("admin", "tests")

    def setUp(self) -> None:
        self.addCleanup(self.cluster.mend)
        self.zone = self.zone_with(self.token)
        self.office = self.zone.open_session("office")

    def zone_with(self, token: str) -> viewq.Zone:
        nodes, ca = self.cluster.nodes, self.cluster.ca
        client = viewq.Client(nodes, ca=ca, token=token, timeout_s=PATIENCE_S)
        return self.enterContext(client).zone(self._testMethodName)

    def run_command(self, *words: str) -> str:
        return command(*words, "--cluster", self.cluster.directory)

    def post(self, verb: str, body: object) -> tuple[int, Any]:
        key = f"{self.office.id}:1000"
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": key}
        with closing(self.cluster.connect()) as connection:
            path = f"/v1/zones/{self.zone.name}/{verb}"
            connection.request("POST", path, json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, json.load(response)

    def test_no_robot_outruns_a_recall_though_its_sequencer_dies(self) -> None:
        size = 50_000
        for _ in range(size // 1000):
            self.office.enqueue("pick", *[NewTask(0, tag="wave")] * 1000)
        has_picked = threading.Event()

        def robot() -> int:
            session, picked = self.zone.open_session(), 0
            held = session.claim("pick", max=2)
            while held:
                picked, held = picked + len(held), session.complete_all(held, next_from="pick")
                has_picked.set()
            return picked

        sequencer = self.cluster.sequencer_of(self.zone.name)
        with ThreadPoolExecutor(5) as pool:
            robots = [pool.submit(robot) for _ in range(4)]
            has_picked.wait(PATIENCE_S)
            recall = pool.submit(lambda: self.office.cancel_all(tag="wave"))
            picked = sum(robot.result() for robot in robots)
            self.cluster.kill(sequencer)
            cancelled = recall.result().cancelled

        self.assertEqual(picked + cancelled, size)
        counts = self.zone.tag("wave")
        self.assertEqual((counts.completed, counts.cancelled), (picked, cancelled))
        page = self.zone.events(limit=10_000)
        kinds = [event.event for event in page.events]
        while page.more:
            page = self.zone.events(page.next, limit=10_000)
            kinds += [event.event for event in page.events]
        since = Counter(kinds[kinds.index("cancelled") :])
        self.assertEqual((since["cancelled"], since["claimed"]), (cancelled, 0))

    def test_a_wave_is_moved_and_redriven(self) -> None:
        self.office.configure("express", max_attempts=1, on_overdue="requeue")
        self.office.enqueue("pick", NewTask(0), *[NewTask(0, tag="w")] * 300)
        self.assertEqual(self.office.update_all(tag="w", priority=-1, to_queue="express"), 300)
        claims = self.office.claim("express", max=300, lease_ms=1)
        self.assertEqual({(claim.tag, claim.priority) for claim in claims}, {("w", -1)})
        eventually(lambda: self.zone.tag("w").dead == 300)
        self.assertEqual(self.office.release_all("dead", queue="express", reason="mended"), 300)
        last = self.zone.history(claims[-1].id)[-1]
        self.assertEqual((last.by, last.tag, last.reason), ("office", "w", "mended"))

    def test_an_imported_wave_is_handled_from_the_command_line(self) -> None:
        zone, table = self.zone.name, self.cluster.directory / "waves.csv"
        table.write_text("id,Tag,sku\na,wave 7,1\nb,wave 7 ,2\nc,wave 7,3\nd,,4\n")
        self.run_command("import", str(table), "--zone", zone, "--queue", "pick")
        held = [str(word) for it in self.office.claim("pick", max=2) for word in (it.id, it.token)]
        wave = [zone, "--tag", "wave 7"]

        self.assertEqual(self.run_command("complete", zone, *held), "2 completed\n")
        self.assertEqual(self.run_command("update", *wave, "--priority", "3"), "1 updated\n")
        self.assertEqual(self.run_command("release", *wave, "--state", "dead"), "0 released\n")
        self.assertIn("1 cancelled", self.run_command("cancel", *wave, "--in-queue", "pick"))
        self.assertRegex(self.run_command("tag", zone, "wave 7"), r"wave 7( +0){6} +2 +1\n")
        self.assertEqual(self.zone.task("d").state, "ready")

    def test_bad_input_changes_nothing_and_leaves_its_id_free(self) -> None:
        self.office.enqueue("pick", NewTask(0, "a", tag="w"))
        where, held = {"tag": "w"}, {"task": "a", "token": 1}
        for verb, body, cause in [
            ("enqueue", {"queue": "q", "tasks": [{"payload": 0, "tag": ""}]}, "tag"),
            ("cancel", {"where": {}}, "`where` is empty"),
            ("cancel", {"where": {"tag": None}}, "`where` is empty"),
            ("cancel", {"where": {"tag": "", "queue": "pick"}}, "tag"),
            ("cancel", {"where": {"tags": "w", "queue": "pick"}}, "tags"),
            ("cancel", {"where": "w"}, "an object"),
            ("cancel", {"where": where, "task": "a"}, "not both"),
            ("cancel", {"where": where, "task": ""}, "task"),
            ("update", {"where": where}, "nothing"),
            ("release", {"where": where}, "dead or overdue"),
            ("release", {"where": where, "state": "claimed"}, "dead or overdue"),
            ("release", {"where": where, "state": "dead", "expect": {}}, "expect"),
            ("release", {"task": "a", "state": "dead"}, "goes with `where`"),
            ("complete", {"tasks": []}, "0 entries"),
            ("complete", {"tasks": [held, held]}, "twice"),
            ("complete", {"tasks": [{"task": "a"}]}, "token"),
            ("complete", {"tasks": [held], **held}, "only inside"),
        ]:
            with self.subTest(verb=verb, body=body):
                status, answer = self.post(verb, body)
                self.assertEqual(status, 400)
                self.assertIn(cause, answer["error"]["message"])
        self.assertEqual(self.post("cancel", {"where": where})[1]["cancelled"], 1)
        self.assertEqual(self.post("cancel", {"where": {"queue": "w"}})[0], 422)

    def test_where_gives_a_token_no_further_rights(self) -> None:
        self.office.enqueue("pick", NewTask(0, tag="w"))
        device = self.zone_with(self.cluster.token("device", "robot")).open_session()
        limited = self.cluster.token("producer", "wms", "--role", "device", "--queues", "own")
        producer = self.zone_with(limited).open_session()
        for forbidden in (
            lambda: device.cancel_all(tag="w"),
            lambda: producer.release_all("dead", tag="w"),
            lambda: producer.update_all(tag="w", to_queue="own"),
            lambda: producer.update_all(queue="pick", to_queue="own"),
        ):
            self.assertRaises(viewq.AccessError, forbidden)
        self.assertEqual(self.zone.queue("pick").ready, 1)
