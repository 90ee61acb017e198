"""Robots work in aisles while their zone fails over, is recalled, moved, backed up and restored."""

import contextlib
import threading
import unittest
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

import viewq
from cluster import PATIENCE_S, Cluster, eventually
from cluster import viewq as command

ZONE = "floor"
CAPACITIES = {"aisle-0": 2, "aisle-1": 3, "aisle-2": 0}
ROBOTS = 8
ENDS_OF_HOLDS = ("completed", "requeued", "released", "dead", "cancelled")


def most_holders(events: Iterable[viewq.Event]) -> Counter[str]:
    holders: Counter[str] = Counter()
    most: Counter[str] = Counter()
    for event in events:
        if event.event == "claimed":
            holders.update(event.locks)
            most.update({lock: max(0, holders[lock] - most[lock]) for lock in event.locks})
        elif event.event in ENDS_OF_HOLDS and event.worker is not None:
            holders.subtract(event.locks)
    return most


def add_wave(office: viewq.Session, wave: str) -> None:
    tasks = [
        viewq.NewTask(n, tag=wave, priority=n % 5, locks=[f"pallet-{n % 60}", f"aisle-{n % 3}"])
        for n in range(600)
    ]
    office.enqueue("pick", *tasks)


def work(robot: viewq.Session, stop: threading.Event) -> None:
    """Requeues most tasks, so that the waves last."""
    turn = 0
    while not stop.wait(0.005):
        for claim in robot.claim("pick", max=2, wait_ms=200):
            turn += 1
            if turn % 40 == 0:
                robot.complete(claim)
            else:
                robot.requeue(claim, count_attempt=False)


@contextlib.contextmanager
def robots_in(zone: viewq.Zone, name: str) -> Iterator[None]:
    stop = threading.Event()
    with ThreadPoolExecutor(ROBOTS) as threads:
        runs = [threads.submit(work, zone.open_session(f"{name}-{n}"), stop) for n in range(ROBOTS)]
        try:
            yield
        finally:
            stop.set()
    for run in runs:
        run.result()


def await_progress(zone: viewq.Zone) -> None:
    """Adds a wave, so that there is work however long the last step took."""
    before = zone.queue("pick").completed
    add_wave(zone.open_session(), "later")
    eventually(lambda: zone.queue("pick").completed > before)


def events_of(zone: viewq.Zone) -> Iterator[viewq.Event]:
    for page in zone.follow_pages():
        yield from page.events
        if not page.more:
            return


class AislesTest(unittest.TestCase):
    def assert_no_capacity_was_passed(self, zone: viewq.Zone) -> None:
        most = most_holders(events_of(zone))
        self.assertEqual({lock: n for lock, n in most.items() if n > CAPACITIES.get(lock, 1)}, {})
        self.assertEqual({it: zone.lock_info(it).capacity for it in CAPACITIES}, CAPACITIES)
        self.assertEqual({it: most[it] for it in CAPACITIES}, CAPACITIES)

    def test_no_capacity_is_ever_passed(self) -> None:
        cluster = self.enterContext(Cluster(3))
        zone = self.enterContext(viewq.Client(cluster.nodes, timeout_s=PATIENCE_S)).zone(ZONE)
        office = zone.open_session()
        for aisle, capacity in CAPACITIES.items():
            office.set_capacity(aisle, capacity)
        add_wave(office, "first")
        # So each aisle is seen full, and one robot is inside at the backup.
        parked = zone.open_session("parked")
        kept, *others = parked.claim("pick", max=9)
        parked.complete_all(others)
        backup = cluster.directory / "backup"

        with robots_in(zone, "robot"):
            await_progress(zone)
            cluster.kill(cluster.sequencer_of(ZONE))
            await_progress(zone)
            cluster.mend()
            office.cancel_all(tag="first")
            command("zone", "move", ZONE, "--cluster", cluster.directory)
            await_progress(zone)
            command("backup", backup, "--cluster", cluster.directory)
        self.assert_no_capacity_was_passed(zone)

        restored = Cluster(1, "--for-restore", "--groups-of", str(backup))
        command("restore", backup, restored.directory / "n1")
        self.enterContext(restored)
        command("resume", "--cluster", restored.directory)
        zone = self.enterContext(viewq.Client(restored.nodes, timeout_s=PATIENCE_S)).zone(ZONE)
        held = zone.tasks("pick", "claimed")
        self.assertIn(kept.id, [it.id for it in zone.lock_info(kept.locks[1]).holders])
        office = zone.open_session()
        for task in [it for it in held if it.id != kept.id]:
            office.release(task)
        with robots_in(zone, "later"):
            await_progress(zone)
        self.assert_no_capacity_was_passed(zone)
