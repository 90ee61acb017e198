"""Holds the OpenAPI file and a real server to each other, in both directions."""

import copy
import itertools
import json
import re
import shutil
import subprocess
import unittest
from collections.abc import Iterator
from contextlib import closing, suppress
from typing import Any
from unittest.mock import patch
from urllib.parse import quote, urlencode

import yaml
from openapi_spec_validator import validate

from cluster import ROOT, Cluster, eventually, free_ports, viewq
from contract import FILE, Contract, Json

HTTP_SOURCES = ROOT / "api/src/main/java/io/viewq/api/http"
PROTO = ROOT / "protocol/src/main/protobuf/viewq.proto"
SEQS = itertools.count(1)


class OpenApiTest(unittest.TestCase):
    cluster: Cluster
    maxDiff = None

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster(3))

    def setUp(self) -> None:
        self.contract = Contract()
        self.zone = self._testMethodName
        self.session = self.call("openSession", {"worker": "robot"}, key="boot")["session"]

    def call(self, name: str, /, body: Json | None = None, key: str = "", **given: Any) -> Any:
        """Makes a request by its operationId, and has the contract judge the exchange."""
        operation = self.contract.operations[name]
        headers = {"Viewq-Replaces": given.pop("replaces")} if "replaces" in given else {}
        headers |= {"Viewq-Episodes": "true"} if given.pop("episodes", False) else {}
        given = {"zone": self.zone, **given} if "{zone}" in operation.path else given
        path = re.sub(r"{(\w+)}", lambda at: quote(str(given.pop(at[1], 0))), operation.path)
        needs_id = any(p["in"] == "header" and p.get("required") for p in operation.parameters)
        needs_id |= name == "enqueue" and not given.pop("is_sessionless", False)
        key = key or (f"{self.session}:{next(SEQS)}" if needs_id else "")
        if self.cluster.ca:
            token = (self.cluster.directory / "admin.token").read_text().strip()
            headers["Authorization"] = f"Bearer {token}"
        with closing(self.cluster.connect()) as connection:
            connection.request(
                operation.method,
                f"{path}?{urlencode(given)}",
                None if body is None else json.dumps(body),
                headers | ({"Idempotency-Key": key} if key else {}),
            )
            response = connection.getresponse()
            self.assertEqual(response.getheader("Idempotency-Key", ""), key)
            if key:
                described = operation.responses.get(str(response.status))
                described = self.contract.resolve(described or operation.responses["default"])
                self.assertIn("Idempotency-Key", described["headers"])
            media = response.headers.get_content_type()
            return self.contract.judge(name, body, response.status, media, response.read())

    def test_the_file_is_valid_and_is_what_nodes_serve(self) -> None:
        validate(yaml.safe_load(FILE.read_text()))
        self.assertEqual(self.call("openapi"), FILE.read_text())

    def test_the_file_has_no_alias(self) -> None:
        """OpenAPI Generator 7.14 does not follow them."""
        aliases = [it for it in yaml.parse(FILE.read_text()) if isinstance(it, yaml.AliasEvent)]
        self.assertEqual(aliases, [])

    def test_the_file_has_the_programs_version(self) -> None:
        version = yaml.safe_load(FILE.read_text())["info"]["version"]
        self.assertEqual(viewq("--version").strip(), f"viewq {version}")

    def test_every_integer_says_its_width(self) -> None:
        """Without a format, generators choose 32 bits, and silently cut what does not fit."""
        wide = set(re.findall(r"int64 (\w+) =", PROTO.read_text()))
        for where, schema in self.contract.integers():
            is_wide = where.rpartition("/")[2].lower() in wide or schema.get("maximum", 0) >= 2**31
            with self.subTest(where):
                self.assertIn(schema.get("format"), ["int64"] if is_wide else ["int32", "int64"])

    def test_the_numbers_of_a_restored_cluster_fit_their_formats(self) -> None:
        """A restore lifts positions, tokens and all that follows from them to about 2^51."""
        backup = self.cluster.directory / "backup"
        viewq("backup", backup, "--cluster", self.cluster.directory)
        restored = Cluster(1, "--for-restore")
        viewq("restore", backup, restored.directory / "n1")
        with restored, patch.object(self, "cluster", restored):
            viewq("resume", "--cluster", restored.directory)
            self.session = self.call("openSession", {"worker": "robot"}, key="boot")["session"]
            self.assertGreater(self.call("getWorker", worker="robot")["generation"], 2**50)
            self.tour_zone()
            self.call("beginBackup", {}, group=0)
            for name in ("getNode", "getOverview", "getMap"):
                self.call(name)

    def test_every_answer_is_described_and_everything_described_occurs(self) -> None:
        self.tour_zone()
        self.tour_inspection()
        self.tour_a_node_without_data()
        self.tour_sites()
        self.tour_a_standby()
        self.tour_a_gap()
        self.tour_lost_history()
        self.tour_a_quarantine()
        self.tour_a_revocation()
        self.tour_outage()
        # These need a recovery at level 2. `AdoptionTest` has them.
        self.assertEqual(
            [field.rpartition("/properties/")[2] for field in self.contract.uncovered()],
            ["map/skipped_numbers", "map/next_group"],
        )

    def tour_zone(self) -> None:
        self.tour_writes()
        self.tour_retries()
        self.tour_a_lost_task()
        self.tour_a_crash_loop()
        self.tour_waves()
        self.tour_steps()
        self.tour_locks()
        self.tour_reads()
        self.tour_events()

    def tour_writes(self) -> None:
        settings = {"paused": False, "lease_ms": 9_000, "max_attempts": 9, "on_overdue": "hold"}
        self.call("configure", {"queue": "q", **settings, "backoff_ms": 0, "max_backoff_ms": 9})
        full = {"payload": 1, "priority": -1, "delay_ms": 0, "lock": "pallet", "reply_to": "r"}
        tasks = [{"id": "a", **full}, *({"id": name, "payload": None} for name in "bcde")]
        self.call("enqueue", {"queue": "q", "tasks": tasks})
        repeated = [{"id": "a", "payload": 2}]
        self.call("enqueue", {"queue": "q", "tasks": repeated, "reopen_cancelled": True})
        claim = {"queues": ["q"], "max": 1, "lease_ms": 60_000, "order": "priority"}
        self.call("claim", {**claim, "wait_ms": 10})
        (b,) = self.call("claim", {"task": "b", "lease_ms": 60_000})["tasks"]
        held = {"task": "b", "token": b["token"]}
        (c,) = self.call("complete", {**held, "result": 2, "next": claim})["tasks"]
        held = {"task": "c", "token": c["token"], "dead": False, "count_attempt": True}
        self.call("requeue", {**held, "delay_ms": 0, "priority": 1, "reason": "blocked"})
        self.call("update", {"task": "c", "priority": 2, "queue": "q"})
        self.call("claim", {"task": "d"})
        page = self.call("searchTasks", name="d", zone_prefix=self.zone)
        while not page["tasks"]:  # A page ends after a quarter of a second, wherever it is.
            page = self.call("searchTasks", name="d", zone_prefix=self.zone, after=page["next"])
        (d,) = page["tasks"]
        facts = ("state", "holder", "attempt", "cancel_requested", "episode")
        seen = {fact: d[fact] for fact in facts}
        for stale in ({"cancel_requested": True}, {"episode": d["episode"] - 1}):
            refusal = self.call("release", {"task": "d", "expect": {**seen, **stale}})
            self.assertEqual(refusal["error"]["code"], "task_unavailable")
        self.call("release", {"task": "d", "reason": "towed", "expect": seen})
        self.call("cancel", {"task": "e"})
        a = self.call("getWorker", worker="robot")["held"][0]
        self.call("extend", {"task": "a", "token": a["token"], "lease_ms": 1})

    def tour_retries(self) -> None:
        for body in ({"queues": ["empty"]}, {"task": "a"}):
            key = f"{self.session}:{next(SEQS)}"
            self.call("claim", body, key)
            self.call("claim", body, key)
            self.call("cancel", {"task": "a"}, key)
            self.call("resolve", {}, key)
            self.call("getOperation", operation=key)
        self.call("resolve", {})
        self.call("openSession", {"worker": "robot"}, key="boot")
        self.call("openSession", {"worker": "spare"}, key="first", replaces=0)
        refusal = self.call("openSession", {"worker": "spare"}, key="second", replaces=0)["error"]
        newest = self.call("getWorker", worker="spare")["generation"]
        self.assertEqual((refusal["code"], refusal["generation"]), ("generation_mismatch", newest))
        opened = self.call("openSession", {"worker": "spare"}, key="second", replaces=newest)
        self.assertNotIn("replayed", opened)

    def tour_a_lost_task(self) -> None:
        self.call("enqueue", {"queue": "lost", "tasks": [{"id": "lost", "payload": None}]})
        claim, extend = (f"{self.session}:{next(SEQS)}" for _ in range(2))
        (task,) = self.call("claim", {"task": "lost"}, claim)["tasks"]
        held = {"task": "lost", "token": task["token"]}
        self.call("extend", held, extend)
        self.call("release", {"task": "lost", "expect": {"holder": "robot"}})
        self.assertEqual(self.call("extend", held, extend)["revoked"], ["lost"])
        self.assertEqual(self.call("resolve", {}, claim)["revoked"], ["lost"])
        self.assertEqual(self.call("getOperation", operation=claim)["revoked"], ["lost"])

    def tour_a_crash_loop(self) -> None:
        self.call("configure", {"queue": "risky", "max_attempts": 1})
        self.call("enqueue", {"queue": "risky", "tasks": [{"id": "poison", "payload": 1}]})
        session = self.call("openSession", {"worker": "crasher"})["session"]
        self.call("claim", {"task": "poison"}, f"{session}:1")
        for boot in (1, 2):
            (held,) = self.call("openSession", {"worker": "crasher"})["held"]
            self.assertEqual(held["resumed"], boot)
        self.assertEqual(self.call("getQueue", queue="risky")["crash_looping"], 1)
        (task,) = self.call("searchTasks", state="crash_looping", zone_prefix=self.zone)["tasks"]
        self.assertEqual((task["id"], task["state"]), ("poison", "claimed"))

    def tour_waves(self) -> None:
        where = {"tag": "wave", "queue": "waves"}
        tasks = [{"id": f"wave-{n}", "payload": n, "tag": "wave"} for n in range(4)]
        self.call("enqueue", {"queue": "waves", "tasks": tasks})
        claims = self.call("claim", {"queues": ["waves"], "max": 3})["tasks"]
        done = [{"task": it["id"], "token": it["token"], "result": 1} for it in claims[:2]]
        self.assertEqual(self.call("complete", {"tasks": done})["completed"], 2)
        self.assertEqual(self.call("complete", {"tasks": done})["error"]["task"], "wave-0")
        self.assertEqual(self.call("update", {"where": where, "priority": 1})["updated"], 1)
        self.assertEqual(self.call("release", {"where": where, "state": "dead"})["released"], 0)
        self.assertIn("arrivals", self.call("getQueue", queue="waves", episodes=True))
        wave = self.call("getTag", tag="wave", episodes=True)
        counts = {count: wave[count] for count in ("arrivals", "deaths")}
        recalled = self.call("cancel", {"where": {"tag": "wave", **counts}})
        self.assertEqual((recalled["cancelled"], recalled["cancel_requested"]), (1, 1))
        self.assertEqual(self.call("getTag", tag="wave")["claimed"], 1)
        self.assertEqual(self.call("getTask", id="wave-3")["tag"], "wave")

    def tour_steps(self) -> None:
        hook = {"queue": "hooks", "tasks": [{"id": "hook", "payload": 1}]}
        for is_new in True, False:
            (added,) = self.call("enqueue", hook, is_sessionless=True)["tasks"]
            self.assertEqual(added["created"], is_new)
        pack = {"id": "pack", "payload": 1, "after": ["pick"]}
        refusal = self.call("enqueue", {"queue": "job", "tasks": [pack]})["error"]
        self.assertEqual((refusal["code"], refusal["task"]), ("task_not_found", "pick"))
        self.call("enqueue", {"queue": "job", "tasks": [{"id": "pick", "payload": 1}, pack]})
        (task,) = self.call("listTasks", queue="job", state="blocked")["tasks"]
        self.assertEqual(task["waiting_for"], ["pick"])
        ship = {"id": "ship", "payload": 1, "after": ["pack"], "on_cancelled": "continue"}
        self.call(
            "enqueue",
            {
                "queue": "job",
                "tasks": [it | {"tag": "order"} for it in (ship, ship | {"id": "bill"})],
            },
        )
        self.call("update", {"task": "ship", "add_after": ["pick"]})
        refusal = self.call("update", {"task": "pack", "add_after": ["ship"]})["error"]
        self.assertEqual((refusal["cause"], refusal["task"]), ("cycle", "ship"))
        (task,) = self.call("listTagged", tag="order", state="blocked", limit=1)["tasks"]
        self.assertEqual(task["waiting_for"], ["pack", "pick"])

    def tour_locks(self) -> None:
        self.call("configure", {"queue": "aisles", "requeue_grace_ms": 0})
        self.assertEqual(self.call("getQueue", queue="aisles")["requeue_grace_ms"], 0)
        self.call("configure", {"lock": "aisle", "capacity": 2})
        tasks = [{"id": f"in-{n}", "payload": 1, "locks": [f"bin-{n}", "aisle"]} for n in range(3)]
        self.call("enqueue", {"queue": "aisles", "tasks": tasks})
        claims = self.call("claim", {"queues": ["aisles"], "max": 3})["tasks"]
        self.assertEqual([it["locks"] for it in claims], [it["locks"] for it in tasks[:2]])
        self.assertEqual(self.call("claim", {"task": "in-2"})["error"]["locks"], ["aisle"])
        aisle = self.call("getLock", lock="aisle")
        self.assertEqual([it["id"] for it in aisle["holders"]], ["in-0", "in-1"])

    def tour_reads(self) -> None:
        for task in "abcz":
            self.call("getTask", id=task)
        self.call("listQueues")
        self.call("getQueue", queue="q")
        ranked = [{"payload": 0, "priority": priority} for priority in range(120)]
        self.call("enqueue", {"queue": "ranked", "tasks": ranked})
        self.assertTrue(self.call("getQueue", queue="ranked")["oldest_ready_is_bound"])
        page = self.call("listTasks", queue="q", state="ready", limit=1)
        self.call("listTasks", queue="q", state="ready", after=page["next"])
        self.call("getLock", lock="pallet")
        self.call("searchQueues", limit=1, zone_prefix=self.zone)
        eventually(lambda: self.call("searchTasks", state="overdue")["tasks"])
        self.call("searchTasks", name="Pallet")
        for _ in range(5):
            self.call("enqueue", {"queue": "big", "tasks": [{"payload": "x" * 260_000}] * 14})
            self.call("claim", {"queues": ["big"], "max": 14})
        self.call("getWorker", worker="robot")

    def tour_events(self) -> None:
        history = self.call("getHistory", id="b")["events"]
        self.assertEqual([it["event"] for it in history], ["enqueued", "claimed", "completed"])
        first = self.call("readZoneEvents", limit=2)
        rest = self.call("readZoneEvents", after=first["next"], wait_ms=10)
        whole = self.call("readEvents", zone_prefix=self.zone, wait_ms=10)
        self.assertEqual(whole["events"], first["events"] + rest["events"])
        self.assertEqual([it for it in whole["events"] if it["task"] == "b"], history)
        body = {"zone_prefix": self.zone, "after": whole["next"], "limit": 1, "wait_ms": 10}
        self.assertEqual(self.call("readEventsByPost", body)["events"], [])
        self.assertEqual(self.call("readEvents", after="now")["events"], [])
        with Cluster(1) as other, patch.object(self, "cluster", other):
            refusal = self.call("readZoneEvents", after=rest["next"])["error"]
            self.assertEqual(refusal["code"], "events_expired")
            self.assertEqual(self.call("readZoneEvents", after=refusal["next"])["events"], [])

    def tour_inspection(self) -> None:
        self.assertFalse(self.call("awaitDoubt", node="n99", wait_ms=10)["doubted"])
        self.tour_loads()
        for name, operation in self.contract.operations.items():
            if operation.method == "GET" and not operation.parameters:
                self.call(name)
        eventually(lambda: "rates" in self.call("getOverview"))
        self.call("getZone")
        shown = {"group": 0, "log_end": self.call("getReplica", group=0)["log_end"]}
        self.call("recover", {})
        self.call("recover", {"groups": [shown], "start_empty": False})
        self.call("readBackup", {}, cursor=self.call("beginBackup", {}, group=0)["next"])
        self.call("noteBackup", {"sites": [{"site": "", "age_ms": 0}]})
        self.call("recoverDirectory", {})
        self.call("foundCluster", {})
        rehearsal = {"change": {"action": "rebalance"}, "dry_run": True, "force": False}
        self.call("changeCluster", rehearsal)
        self.call("changeCluster", {"change": {"action": "drain", "nodes": ["n1"]}})

    def tour_loads(self) -> None:
        zones = (f"busy{number}" for number in range(100))
        zone = next(it for it in zones if self.cluster.sequencer_of(it) == "n1")
        viewq("enqueue", zone, "q", "1", "--nodes", self.cluster.nodes)
        self.assertIn(zone, [it["zone"] for it in self.call("getZoneLoads")["zones"]])

    def tour_a_node_without_data(self) -> None:
        """It never becomes ready, so it is started apart from its cluster."""
        unrestored = Cluster(1, "--for-restore")
        self.addCleanup(unrestored.__exit__)
        command = [f"{ROOT}/viewq", "node", f"{unrestored.directory}/n1"]
        node = self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.addCleanup(node.kill)

        def refuses() -> bool:
            with suppress(ConnectionError):
                return bool(self.call("recover", {"start_empty": True})["refusals"])
            return False

        with patch.object(self, "cluster", unrestored):
            eventually(refuses)

    def tour_sites(self) -> None:
        cluster = Cluster(1, "--sites", "wh01", "--replicas", "1")
        with cluster, patch.object(self, "cluster", cluster):
            self.call("getZone", zone="wh01")
            for name in ("getCluster", "getOverview", "getMap"):
                self.call(name)
            self.call("beginBackup", {"sites": True}, group=0)
            self.call("openSession", {}, zone="wh02")
            add = {"action": "add", "nodes": [{"address": "127.0.0.1:1100", "site": "wh03"}]}
            self.call("changeCluster", {"change": add, "dry_run": True})
            cluster.add_site("wh02")
            move = {"change": {"action": "move_zones", "zones": ["wh01"], "site": "wh02"}}
            eventually(lambda: "map" in self.call("changeCluster", move))
            eventually(lambda: "decided" in str(self.call("getMap")))
            halve = {"action": "split", "group": 0, "acknowledge": True}
            split = {"change": halve, "dry_run": True}
            eventually(lambda: "unacknowledged" in str(self.call("changeCluster", split)))
            add = {"action": "add", "nodes": [{"address": "127.0.0.1:1100", "site": "wh01"}]}
            self.call("changeCluster", {"change": add})
            drain = {"action": "drain", "nodes": ["n1"]}
            self.call("changeCluster", {"change": drain, "dry_run": True})

    def tour_a_standby(self) -> None:
        """n1 has the directory, and keeps the copy of group 6."""
        cluster = Cluster(2, "--sites", "e,w", "--replicas", "1", "--site-groups", "1")
        with cluster, patch.object(self, "cluster", cluster):
            add = {"action": "add_standby", "site": "w", "host": "e", "mbit": 1}
            eventually(lambda: "map" in self.call("changeCluster", {"change": add}))
            eventually(lambda: "'current'" in str(self.call("getStandbys")))
            eventually(lambda: "'current'" in str(self.call("getOverview")))
            self.call("beginBackup", {"sites": True, "copy": True, "stale": True}, group=6)
            self.assertIn("standby_nodes", self.call("getZone", zone="w"))
            cluster.kill("n2")
            self.call("changeCluster", {"change": {"action": "promote", "site": "w", "to": "e"}})
            eventually(lambda: self.call("getStandbys").get("unfenced") == ["w"])
            eventually(lambda: self.call("getOverview").get("unfenced") == ["w"])
            eventually(lambda: "standby_nodes" in self.call("getCluster"))

    def tour_a_gap(self) -> None:
        """The site w switches to n1, and is then promoted at home, which fences n1."""
        cluster = Cluster(2, "--sites", "e,w", "--replicas", "1", "--site-groups", "1")
        with cluster, patch.object(self, "cluster", cluster):
            there = "--cluster", cluster.directory
            viewq("enqueue", "w", "q", "0", *there)
            viewq("claim", "w", "q", *there)
            viewq("configure", "w", "--lock", "aisle", "--capacity", "2", *there)
            viewq("standby", "add", "w", "--at", "e", "--mbit", "1", *there)
            eventually(lambda: "'current'" in str(self.call("getStandbys")))
            viewq("standby", "switch", "w", "--to", "e", *there)
            self.call("changeCluster", {"change": {"action": "promote", "site": "w", "to": "w"}})
            question = {"group": 6, "after": 0, "from": 0, "tasks": True}
            eventually(lambda: self.call("readGap", question).get("changes"))
            self.assertTrue(self.call("readGap", {**question, "unfinished_from": ""})["unfinished"])
            self.assertTrue(self.call("readGap", {**question, "queues_from": ""})["queues"])
            self.assertTrue(self.call("readGap", {**question, "capacities": True})["capacities"])
            self.assertEqual(self.call("readGap", {**question, "serving": True}), {})
            split = {"change": {"action": "split", "group": 6}, "dry_run": True}
            eventually(lambda: "parent_era" in str(self.call("changeCluster", split)))
            self.tour_what_was_left_out()

    def tour_what_was_left_out(self) -> None:
        """The test writes the list, since only a race leaves a recovery something to put there."""
        file = "set-aside/tasks-left-out-of-group-6-after-9-events.jsonl"
        path = self.cluster.directory / "n1/data" / file
        path.parent.mkdir(exist_ok=True)
        path.write_text('{"event": "enqueued"}\n')
        page = self.call("readLeftOut", {"file": file})
        self.assertEqual(page, {"lines": ['{"event": "enqueued"}'], "whole": True})
        self.assertIn("error", self.call("readLeftOut", {"file": "set-aside/../identity"}))

    def tour_lost_history(self) -> None:
        """n1, which has the directory, goes back to before a move, and then loses its data."""
        cluster = Cluster(2, "--sites", "e,w", "--replicas", "1", "--site-groups", "1")
        with cluster, patch.object(self, "cluster", cluster):
            home, image = cluster.directory / "n1", cluster.directory / "image"
            there = "--cluster", cluster.directory
            viewq("enqueue", "e-dock", "q", "0", *there)
            cluster.kill("n1")
            shutil.copytree(home, image)
            cluster.mend()
            viewq("zone", "move", "e-dock", "--site", "w", *there)
            viewq("cluster", "add", f"127.0.0.1:{free_ports(3)}", "--site", "planned", *there)
            eventually(
                lambda: "last_number" in str(self.call("getMap")["map"].get("planned_sites"))
            )
            cluster.kill("n2")
            cluster.cut_power("n1")
            shutil.copy(home / "data/map", image / "data")
            shutil.rmtree(home)
            image.rename(home)
            cluster.start("n1")
            eventually(lambda: self.call("getSetAside")["groups"])
            self.call("recover", {"groups": [{"group": 0, "set_aside_at": "n1"}]})
            cluster.cut_power("n1")
            for part in "log", "store":
                shutil.rmtree(home / "data" / part)
            cluster.start("n1")
            viewq("cluster", "recover", *there)
            eventually(lambda: "unheard" in str(self.call("getMap")))
            self.assertFalse(self.call("getForgotten")["fenced"])
            self.call("discardForgotten", {})

    def tour_a_quarantine(self) -> None:
        with Cluster(1) as old, patch.object(self, "cluster", old):
            self.session = self.call("openSession", {"worker": "robot"})["session"]
            self.call("enqueue", {"queue": "q", "tasks": [{"payload": 0}]})
            self.call("claim", {"queues": ["q"]})
            viewq("backup", old.directory / "backup", "--cluster", old.directory)
            restored = Cluster(1, "--for-restore")
            viewq("restore", old.directory / "backup", restored.directory / "n1")
        with restored, patch.object(self, "cluster", restored):
            refusal = self.call("openSession", {"worker": "robot"})["error"]
            self.assertEqual((refusal["code"], refusal["cause"]), ("no_quorum", "quarantined"))
            self.assertTrue(self.call("getQueue", queue="q")["quarantined"])
            self.assertTrue(self.call("getNode")["groups"][0]["quarantined"])
            eventually(lambda: self.call("getOverview")["groups"][0].get("quarantined"))
            eventually(lambda: "grant" in self.call("getMap")["map"]["groups"][0])
            self.call("getReport")
            first = self.call("searchQuarantines", limit=1)["quarantines"][0]
            resume = {"group": first["group"], "era": first["era"]}
            left = self.call("resume", resume | {"zone_prefix": "dock"})["quarantine"]
            self.assertEqual(left["resumed_prefixes"], ["dock"])
            self.assertNotIn("quarantine", self.call("resume", resume))
            unknown = self.call("resume", resume | {"group": 4000})["error"]
            self.assertEqual(unknown["code"], "invalid_request")

    def tour_a_revocation(self) -> None:
        cluster = Cluster(1, "--secure", "--sites", "wh01", "--replicas", "1")
        with cluster, patch.object(self, "cluster", cluster):
            change = {"change": {"action": "revoke", "tokens": ["f" * 16]}}
            eventually(lambda: "map" in self.call("changeCluster", change))
            self.call("whoami")
            local = cluster.token("device", "robot", "--site", "wh01")
            (cluster.directory / "admin.token").write_text(local)
            self.assertEqual(self.call("whoami")["site"], "wh01")

    def tour_outage(self) -> None:
        self.addCleanup(self.cluster.mend)
        self.cluster.kill("n2")
        self.cluster.kill("n3")
        eventually(lambda: "error" in self.call("ready"))
        eventually(lambda: "error" in self.call("serving"))
        eventually(lambda: self.call("getOverview")["groups"][0]["not_ready"])
        eventually(lambda: not self.call("getNode")["groups"][0]["ready"])
        self.call("cancel", {"task": "a"})

    def test_the_server_has_no_other_paths_or_methods(self) -> None:
        """Tries each word of the routing code below each known path, with a harmless method."""
        sources = "".join(file.read_text() for file in HTTP_SOURCES.glob("*.java"))
        words = set(re.findall(r'"([a-z][a-z0-9/_-]*)"', sources))
        known = {(_blank(op.path), op.method) for op in self.contract.operations.values()}
        stems = {path[: slash.start()] for path, _ in known for slash in re.finditer("/|$", path)}
        guesses = {f"{stem}/{word}{end}" for stem in stems for word in words for end in ("", "/0")}
        found = set()
        with closing(self.cluster.connect()) as connection:
            for path in guesses | {path for path, _ in known}:
                connection.request("OPTIONS", path)
                response = connection.getresponse()
                response.read()
                allowed = response.getheader("Allow", "").split(", ")
                found |= {(path, method) for method in allowed if method not in ("", "HEAD")}
        self.assertEqual(known - found, set())
        for path, method in known:
            template = re.compile(re.sub("/0(?=/|$)", "/[^/]+", path))
            found = {
                seen for seen in found if not (template.fullmatch(seen[0]) and seen[1] == method)
            }
        self.assertEqual(found, set())

    def test_the_server_has_no_other_error_codes(self) -> None:
        proto = (ROOT / "protocol/src/main/protobuf/viewq.proto").read_text()
        listed = re.findall(
            r"(\w+) = \d+;", proto.partition("enum ErrorCode {")[2].partition("}")[0]
        )
        own = re.findall(r'"([a-z]+_[a-z_]+)"', (HTTP_SOURCES / "Errors.java").read_text())
        never_over_http = {"error_code_unspecified", "out_of_order"}
        codes = {code.lower() for code in listed + own} - never_over_http
        self.assertEqual(codes, self.contract.statuses.keys())

    def test_the_server_takes_no_other_fields_or_parameters(self) -> None:
        """A server that refuses a stranger names all that it would take."""
        for name, example, schema, path in self.objects_in_requests():
            with self.subTest(name=name, path=path):
                listed = {
                    f for part in self.contract.parts(schema) for f in part.get("properties", {})
                }
                self.assertEqual(_offered(self.call(name, _edited(example, path, "?", 0))), listed)
        for name, operation in self.contract.operations.items():
            if listed := {p["name"] for p in operation.parameters if p["in"] == "query"}:
                self.assertEqual(_offered(self.call(name, stranger=0)), listed, name)

    def test_required_fields_and_bounds_are_the_servers(self) -> None:
        self.call("enqueue", {"queue": "pick", "tasks": [{"payload": 0}]})
        for name, example, schema, path in self.objects_in_requests():
            shape = next(part for part in self.contract.parts(schema) if "properties" in part)
            forms = [form["required"] for form in shape.get("anyOf", [])]
            required = shape.get("required") or [f for it in forms if it[0] in example for f in it]
            for field, rule in shape["properties"].items():
                if forms and field not in example:
                    self.assertTrue(any(field in other for other in self.examples(name)), field)
                    continue
                trials = [
                    (..., field not in required),
                    *_edges(self.contract, rule),
                ]
                for value, is_valid in trials:
                    with self.subTest(name=name, field=field, value=str(value)[:30]):
                        answer = self.call(name, _edited(example, path, field, value))
                        code = answer.get("error", {}).get("code")
                        self.assertEqual(
                            code not in ("invalid_request", "too_large"), is_valid, code
                        )
                        # So that no claim has to wait.
                        self.call("enqueue", {"queue": "pick", "tasks": [{"payload": 0}]})

    def objects_in_requests(self) -> Iterator[tuple[str, Json, Json, list[Any]]]:
        """Yields each operation's name and examples, and the schema and place of their objects."""
        for name, operation in self.contract.operations.items():
            for example in self.examples(name):
                schema = (operation.body or {})["schema"]
                yield name, example, schema, []
                for field, rule in schema.get("properties", {}).items():
                    if "anyOf" in schema and field not in example:
                        continue
                    if "properties" in self.contract.resolve(rule):
                        yield name, example, rule, [field]
                    elif "properties" in self.contract.resolve(rule.get("items", {})):
                        yield name, example, rule["items"], [field, 0]

    def examples(self, name: str) -> list[Json]:
        """A body that has two forms has an example of each."""
        body = self.contract.operations[name].body
        return [body["example"], *body["schema"].get("examples", [])] if body else []

    def test_the_contract_can_fail(self) -> None:
        for wrong in (b'{"live": true, "extra": 1}', b'{"live": 1.5}', b"{}"):
            with self.subTest(wrong), self.assertRaisesRegex(Exception, "extra|True|required"):
                self.contract.judge("live", None, 200, "application/json", wrong)
        self.assertIn("live", self.contract.uncovered())
        for field, too_wide in ("group", 2**31), ("bytes", 2**53):
            space = json.dumps(
                {"spare_bytes": 0, "groups": [{"group": 0, "bytes": 0, field: too_wide}]}
            )
            with self.subTest(field), self.assertRaisesRegex(AssertionError, "too wide"):
                self.contract.judge("getDisk", None, 200, "application/json", space.encode())


def _edited(example: Json, path: list[Any], field: str, value: object) -> Json:
    """Returns the example with one field set, or taken out if the value is `...`."""
    body = copy.deepcopy(example)
    target = body
    for step in path:
        target = target[step]
    target[field] = value
    if value is ...:
        del target[field]
    return body


def _blank(path: str) -> str:
    return re.sub(r"{\w+}", "0", path)


def _offered(answer: Json) -> set[str]:
    listed = answer["error"]["message"].partition("Use only:")[2].partition(".")[0]
    return set(re.findall(r"\w+", listed))


def _edges(contract: Contract, rule: Json) -> Iterator[tuple[object, bool]]:
    """Yields values on and just beyond each bound, and whether the file allows them."""
    rule = contract.resolve(rule)
    fields = contract.resolve(rule.get("items", {})).get("properties", {})

    def item(place: int) -> object:
        if "token" in fields:
            return {"task": f"t{place}", "token": 1}
        return {"payload": 0} if fields else f"q{place}" if rule.get("uniqueItems") else "q"

    for bound, step in (("min", -1), ("max", 1)):
        for beyond in (0, step):
            if bound + "imum" in rule:
                yield rule[bound + "imum"] + beyond, not beyond
            if bound + "Length" in rule:
                yield "x" * (rule[bound + "Length"] + beyond), not beyond
            if bound + "Items" in rule:
                yield list(map(item, range(rule[bound + "Items"] + beyond))), not beyond
    if "enum" in rule:
        yield from [*((word, True) for word in rule["enum"]), ("stranger", False)]
