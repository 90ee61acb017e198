"""promtool tests the rules' logic. This ties them to what a node exports, and to the manual."""

import re
import unittest

import yaml

from cluster import ROOT, Cluster, eventually, viewq
from contract import Contract

RULES = yaml.safe_load((ROOT / "monitoring/alerts.yml").read_text())["groups"][0]["rules"]
ADDED_BY_PROMETHEUS = {"job", "instance"}


class AlertsTest(unittest.TestCase):
    def test_rules_use_only_metrics_and_labels_that_a_node_exports(self) -> None:
        with Cluster(1, "--secure", "--sites", "z", "--replicas", "1") as cluster:
            cluster.get("/v1/zones/z/queues")  # The histogram appears with the first request.
            nodes = ("--nodes", cluster.nodes, "--ca", str(cluster.ca))
            access = (*nodes, "--token-file", str(cluster.directory / "admin.token"))
            # Each command opens a session, so the task ends in a crash loop, which has a metric.
            for line in ["configure z q --max-attempts 1", "enqueue z q 1", *["claim z q"] * 3]:
                viewq(*line.split(), "--worker", "robot", *access)
            eventually(lambda: "crash_looping_tasks{" in cluster.text("/metrics"))
            samples = re.findall(r"^(\w+)(\{.*\})? ", cluster.text("/metrics"), re.MULTILINE)
        samples += self.samples_of_a_standby()
        exported = {name: set(re.findall(r'(\w+)="', labels)) for name, labels in samples}
        exported["up"] = set()
        exported.update({rule["record"]: {"site", "place"} for rule in RULES if "record" in rule})

        for rule in RULES:
            with self.subTest(rule.get("alert") or rule["record"]):
                metrics = set(
                    re.findall(r'(?<!")\b(up\b|(?:viewq|jvm|process)[_:]\w+)', rule["expr"])
                )
                self.assertTrue(metrics)
                self.assertLessEqual(metrics, exported.keys())
                grouped = " ".join(re.findall(r"by \((.*?)\)", rule["expr"]))
                used = re.findall(r"\w+", grouped) + re.findall(r'(\w+)[=!][~=]?"', rule["expr"])
                made = re.findall(r'"(\w+)", "\$1"', rule["expr"])  # By label_replace.
                offered = ADDED_BY_PROMETHEUS.union(made, *(exported[name] for name in metrics))
                self.assertLessEqual(set(used), offered)

    def samples_of_a_standby(self) -> list[tuple[str, str]]:
        with Cluster(2, "--sites", "e,w", "--replicas", "1", "--site-groups", "1") as cluster:
            viewq("standby", "add", "w", "--at", "e", "--mbit", "1", "--cluster", cluster.directory)
            eventually(lambda: "viewq_standby_lag_seconds{" in cluster.text("/metrics"))
            samples = r"^(viewq_standby\w+|viewq_unfenced)(\{.*\})? "
            return re.findall(samples, cluster.text("/metrics"), re.M)

    def test_rules_name_only_outcomes_and_verbs_that_exist(self) -> None:
        source = ROOT / "api/src/main/java/io/viewq/api/connection/Verb.java"
        verbs = set(re.findall(r"^  (\w+)[,;]$", source.read_text().lower(), re.MULTILINE))
        expressions = "".join(rule["expr"] for rule in RULES)
        for label, values in (("verb", verbs), ("outcome", set(Contract().statuses))):
            named = "|".join(re.findall(label + r'[=!][~=]?"(.*?)"', expressions))
            self.assertLessEqual(set(named.split("|")), values)

    def test_each_alert_has_a_unit_test_and_a_remedy(self) -> None:
        alerts = {rule["alert"] for rule in RULES if "alert" in rule}
        for file in ("monitoring/alerts.test.yml", "docs/operating/monitoring.md"):
            self.assertEqual(set(re.findall(r"Viewq[A-Z]\w+", (ROOT / file).read_text())), alerts)
