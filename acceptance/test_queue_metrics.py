"""The metrics of queues, on a real, secure cluster."""

import contextlib
import re
import unittest

import viewq
from cluster import PATIENCE_S, Cluster, eventually

ZONES = [f"wh0{site}-{area}" for site in (7, 8) for area in ("dock", "freezer", "yard")]


class QueueMetricsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(3, "--secure"))
        self.admin = self.cluster.token("admin", "tests")
        client = viewq.Client(
            self.cluster.nodes, ca=self.cluster.ca, token=self.admin, timeout_s=PATIENCE_S
        )
        self.client = self.enterContext(client)

    def scrape(self, metric: str, token: str, nodes: list[str]) -> list[tuple[str, float]]:
        """Returns the labels and values from all those nodes."""
        samples = []
        for node in nodes:
            with contextlib.closing(self.cluster.connect(node)) as connection:
                connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
                text = connection.getresponse().read().decode()
            samples += re.findall(rf"^{metric}\{{(.*)\}} (\S+)$", text, re.MULTILINE)
        return sorted((labels, float(value)) for labels, value in samples)

    def test_each_queue_comes_from_one_node_and_only_to_a_token_of_its_zone(self) -> None:
        for zone in ZONES:
            session = self.client.zone(zone).open_session()
            tasks = [viewq.NewTask(n) for n in range(3)]
            session.enqueue('pick "a\\b"', *tasks, viewq.NewTask(0, delay_ms=3_600_000))
            session.claim('pick "a\\b"', lease_ms=3_600_000)
        counts = {"ready": 2, "delayed": 1, "blocked": 0, "claimed": 1, "overdue": 0, "dead": 0}
        expected = sorted(
            (rf'queue="pick \"a\\b\"",state="{state}",zone="{zone}"', count)
            for zone in ZONES
            for state, count in counts.items()
        )
        nodes = list(self.cluster.addresses)

        def has(token: str, samples: list[tuple[str, int]]) -> None:
            eventually(lambda: self.scrape("viewq_queue_tasks", token, nodes) == samples)

        has(self.admin, expected)
        confined = self.cluster.token("read-only", "wh07", "--zones", "wh07-")
        has(confined, [sample for sample in expected if "wh07-" in sample[0]])

        lost = self.cluster.sequencer_of(ZONES[0])
        self.cluster.kill(lost)
        nodes.remove(lost)
        has(self.admin, expected)

        def have_waited() -> bool:
            waits = self.scrape("viewq_queue_oldest_ready_seconds", self.admin, nodes)
            return len(waits) == len(ZONES) and all(1 < seconds < 900 for _, seconds in waits)

        eventually(have_waited)
