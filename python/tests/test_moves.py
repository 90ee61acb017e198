"""Holds the client to the table of moves, which the Java client's tests also read."""

import concurrent.futures
import contextlib
import csv
import functools
import itertools
import threading
import time
import unittest
import unittest.mock
from collections.abc import Callable
from pathlib import Path
from typing import Any

import viewq
from scripted import Handler, Script, Step, eventually, refusal, serve

TABLE = Path(__file__).resolve().parents[2] / "client/src/test/resources/moves.csv"
HOME, HOST = (0, 1, 2), 3
PROMOTED = "c:2=2"
_NUMBERS = itertools.count(1)


class MovingSite(contextlib.ExitStack):
    """The site `dock` has three nodes, and its standby is on a fourth."""

    def __init__(self, caller: str, *, has_standby: bool = True) -> None:
        super().__init__()
        self.caller = caller
        self.has_standby = has_standby
        self.versions = [1] * 4
        self.is_promoted = False
        self.home_has_majority = True
        self.silent: set[int] = set()
        self.dead: set[int] = set()
        self.served_at: list[int] = []
        self.over = threading.Event()
        self.ip = f"127.0.1.{next(_NUMBERS)}"  # Or another site could get a dead node's port.
        self.servers = [serve(Script(), (self.ip, 0), self._handler(it)) for it in (*HOME, HOST)]
        for node in (*HOME, HOST):
            self.callback(self.kill, node)
        self.callback(self.over.set)
        given = [f"{self.ip}:{self.servers[node].server_port}" for node in HOME]
        self.client = self.enter_context(viewq.Client(given, timeout_s=60))
        self.zone = self.client.zone("dock")
        if caller == "feed":
            self.client.zone("dock-2")
        self.session = self.zone.open_session("w")
        self.await_map(1)

    def await_map(self, version: int) -> None:
        discovery = self.client._transport._discovery
        assert discovery

        def has_map() -> bool:
            self.zone.queues()
            return discovery._known == ("c", version)

        eventually(has_map)

    def move(self, *, is_promotion: bool) -> None:
        self.is_promoted = is_promotion
        self.versions = [1, 1, 1, 2] if is_promotion else [2] * 4
        if not is_promotion:
            self.await_map(2)

    def lose_old_nodes(self, how: str) -> None:
        self.home_has_majority = False
        self.silent = set(HOME) if how == "silent" else set()
        for node in {"silent": (), "refusing": HOME, "survivor": HOME[1:], "returning": ()}[how]:
            self.kill(node)

    def kill(self, node: int) -> None:
        self.dead.add(node)
        self.servers[node].shutdown()
        self.servers[node].server_close()

    def call(self, timeout_s: float) -> Any:
        calls: dict[str, Callable[[], object]] = {
            "write": functools.partial(self.session.cancel, "t"),
            "sessionless": lambda: self.zone.enqueue("q", viewq.NewTask(0, id="t")),
            "open": functools.partial(self.zone.open_session, "w"),
            "reads": self.zone.queues,
            "feed": functools.partial(self.client.events, zone_prefix="dock-"),
        }
        self.client._transport._timeout_s = timeout_s
        return calls[self.caller]()

    def call_until_the_host_answers(self) -> None:
        self.served_at.clear()
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            try:
                if not getattr(
                    self.call(2 if self.caller == "reads" else 60), "unavailable_groups", ()
                ):
                    assert set(self.served_at) == {HOST}, self.served_at
                    return
            except viewq.NoAnswerError:
                assert self.caller == "reads"
            time.sleep(0.1)
        raise AssertionError("The client has not followed.")

    def _handler(self, node: int) -> type[Handler]:
        site = self

        class Node(Handler):
            def do_POST(self) -> None:  # noqa: N802
                self.read_body()
                if node in site.silent:
                    site.over.wait()
                self.close_connection = node in site.dead or site.over.is_set()
                if not self.close_connection:
                    step = site._step(node, self.path, self.headers.get("Viewq-Promoted"))
                    stamp = f"Viewq-Map: c:{site.versions[node]}\r\n"
                    if site.is_promoted and node == HOST:
                        stamp += f"Viewq-Promoted: {PROMOTED}\r\n"
                    self.answer(Step(step.status, step.body, headers=stamp), "")

        return Node

    def _step(self, node: int, path: str, promoted: str | None) -> Step:
        if path in ("/live", "/v1/cluster", "/v1/zones/dock"):
            return Step(body=self._page(node, is_whole=path == "/v1/cluster"))
        page = {"events": [], "next": "n", "more": False}
        if promoted == PROMOTED and self.versions[node] < 2:
            return refusal(503, "no_quorum")
        if node == HOST or self.home_has_majority:
            self.served_at.append(node)
            results = {"state": "ready", "tasks": [], "queues": [], "held": []}
            return Step(body={"session": "s", "worker": "w", **results, **page})
        if path.startswith("/v1/events"):
            return Step(body={**page, "unavailable_groups": [2]})
        return refusal(503, "no_quorum")

    def _page(self, author: int, *, is_whole: bool) -> dict[str, object]:
        def listed(*nodes: int) -> list[dict[str, object]]:
            ports = {node: self.servers[node].server_port for node in nodes}
            return [{"node": f"n{it}", "host": self.ip, "port": ports[it]} for it in nodes]

        has_moved = self.versions[author] > 1
        replicas = (HOST,) if has_moved else HOME
        standby = {"standby_nodes": listed(HOST)} if self.has_standby and not has_moved else {}
        if not is_whole:
            return {"nodes": listed(*replicas), **standby}
        return {
            "node": f"n{author}",
            "nodes": listed(*HOME, HOST),
            "groups": [{"group": 2, "replicas": [f"n{it}" for it in replicas]}],
            "sites": [{"site": "dock", "nodes": [f"n{it}" for it in HOME], "groups": [2]}],
            **standby,
        }


class MovesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.standby_site._FIRST_S", (1, 1)))
        self.enterContext(unittest.mock.patch("viewq.standby_site._INTERVAL_S", (1, 1)))

    def test_every_row(self) -> None:
        lines = [line for line in TABLE.read_text().splitlines() if not line.startswith("#")]
        self.assertTrue(lines)
        with concurrent.futures.ThreadPoolExecutor(12) as threads:
            rows = csv.reader(lines, skipinitialspace=True)
            runs = [(row, threads.submit(self.play, *row)) for row in rows]
        for row, run in runs:
            with self.subTest(row):
                run.result()

    def test_a_client_that_knows_of_no_standby_asks_the_other_nodes(self) -> None:
        with MovingSite("feed", has_standby=False) as site:
            site.move(is_promotion=True)
            site.lose_old_nodes("refusing")
            site.call_until_the_host_answers()

    def play(self, change: str, old_nodes: str, caller: str) -> None:
        with MovingSite(caller) as site:
            site.move(is_promotion=change == "promotion")
            site.lose_old_nodes(old_nodes)
            site.call_until_the_host_answers()
            if old_nodes == "returning":
                site.home_has_majority = True
                site.silent = {HOST}
                self.assertRaises(viewq.NoAnswerError, site.call, 3)
                self.assertEqual(set(site.served_at), {HOST})
                site.silent = set()
                site.call_until_the_host_answers()
