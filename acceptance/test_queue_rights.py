"""Tokens with several roles, or with queues of their own, on a real, secure cluster."""

import contextlib
import itertools
import json
import subprocess
import unittest
from typing import Any

from cluster import Cluster

SEQS = itertools.count(1)


class QueueRightsTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        # With one replica, two of the nodes pass each request on.
        cls.cluster = cls.enterClassContext(Cluster(3, "--secure", "--replicas", "1"))

    def enter(self, node: str, token: str) -> None:
        self.node, self.token = node, token
        self.session = self.post("sessions", {}, "opening " + node)["session"]

    def post(self, verb: str, body: object, key: str = "") -> Any:
        """Returns the answer, or the code of a refusal."""
        key = key or f"{self.session}:{next(SEQS)}"
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": key}
        with contextlib.closing(self.cluster.connect(self.node)) as connection:
            connection.request("POST", f"/v1/zones/z/{verb}", json.dumps(body), headers)
            answer = json.load(connection.getresponse())
        return answer["error"]["code"] if "error" in answer else answer

    def test_no_verb_on_any_node_takes_a_task_from_another_queue(self) -> None:
        options = ("--role", "producer", "--queues", "pick*, for-{worker}")
        token = self.cluster.token("device", "r*", *options)
        for node in self.cluster.addresses:
            self.enter(node, token)
            for queue in ("pick-1", "for-r*", "for-r2"):
                task = {"id": node + queue, "payload": 1, "tag": "wave"}
                self.post("enqueue", {"queue": queue, "tasks": [task]})
            (held,) = self.post("claim", {"task": node + "for-r*"})["tasks"]
            done = {"task": held["id"], "token": held["token"]}
            key = f"{self.session}:{next(SEQS)}"
            refused: list[tuple[str, object]] = [
                ("claim", {"queues": ["pick-1", "for-r2"]}),
                ("claim", {"queues": ["empty"], "wait_ms": 50_000}),
                ("claim", {"task": node + "for-r2"}),
                ("complete", {**done, "next": {"queues": ["for-r2"]}}),
                ("complete", {"tasks": [done], "next": {"queues": ["for-r2"]}}),
                ("update", {"task": node + "for-r2", "queue": "pick"}),
                ("update", {"where": {"tag": "wave"}, "queue": "pick"}),
                ("update", {"where": {"queue": "for-r2"}, "queue": "pick"}),
                ("configure", {"queue": "pick"}),
            ]
            for verb, body in refused:
                self.assertEqual(self.post(verb, body, key), "forbidden", (node, verb, body))
            answer = self.post("complete", {**done, "next": {"queues": ["pick-1"]}}, key)
            self.assertEqual(answer["tasks"][0]["id"], node + "pick-1")
        self.assertEqual(self.cluster.get("/v1/zones/z/queues/for-r2")["ready"], 3)

    def test_an_enqueue_without_a_session_takes_a_producer_at_any_node(self) -> None:
        for role, status in ("device", 403), ("producer", 200):
            headers = {"Authorization": f"Bearer {self.cluster.token(role, 'hook')}"}
            body = json.dumps({"queue": "q", "tasks": [{"id": "t", "payload": 1}]})
            for node in self.cluster.addresses:
                with contextlib.closing(self.cluster.connect(node)) as connection:
                    connection.request("POST", "/v1/zones/hooks/enqueue", body, headers)
                    self.assertEqual(connection.getresponse().status, status, (role, node))
        (event,) = self.cluster.get("/v1/zones/hooks/tasks/t/history")["events"]
        self.assertEqual(event["by"], "hook")

    def test_queues_that_would_not_limit_as_meant_are_refused(self) -> None:
        for role, queues in [("admin", "a"), *(("device", q) for q in ("", ",", "*-a", "{name}"))]:
            with self.assertRaises(subprocess.CalledProcessError, msg=queues) as caught:
                self.cluster.token(role, "r", "--queues", queues)
            self.assertEqual(caught.exception.returncode, 2)
