#!/usr/bin/env python3
"""Twelve robots pick pallets in aisles that have room for three. docs/guide/locks.md explains it.

    PYTHONPATH=python examples/aisles.py wh07

It finds the cluster as robot.py does, and fails if the robots ever crowd an aisle or a pallet.
"""

import argparse
import random
import sys
import threading
import uuid
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager

from robot import connect

import viewq

ROBOTS = 12
AISLES = 3
ROOM = 3
PALLETS_PER_AISLE = 6
PICKS = 240


class Floor:
    """Counts the robots at each place, as a camera would."""

    def __init__(self) -> None:
        self.most: Counter[str] = Counter()
        self.all_picked: Future[None] = Future()
        self._present: Counter[str] = Counter()
        self._picked = 0
        self._guard = threading.Lock()

    def pick(self, job: viewq.Job) -> None:
        with self._visiting(job.task.locks):
            job.sleep(0.05)

    def count(self, _: viewq.Claim) -> None:
        with self._guard:
            self._picked += 1
            if self._picked == PICKS:
                self.all_picked.set_result(None)

    def most_at(self, kind: str) -> int:
        return max(robots for place, robots in self.most.items() if place.startswith(kind))

    @contextmanager
    def _visiting(self, places: Sequence[str]) -> Iterator[None]:
        with self._guard:
            self._present.update(places)
            self.most |= self._present
        try:
            yield
        finally:
            with self._guard:
                self._present.subtract(places)


def plan(office: viewq.Session, queue: str) -> None:
    for aisle in range(AISLES):
        office.set_capacity(f"aisle-{aisle}", ROOM)
    pallets = [random.randrange(AISLES * PALLETS_PER_AISLE) for _ in range(PICKS)]
    tasks = [viewq.NewTask(it, locks=[f"pallet-{it}", f"aisle-{it % AISLES}"]) for it in pallets]
    office.enqueue(queue, *tasks)


def work(zone: viewq.Zone, queue: str, floor: Floor) -> None:
    robots = [
        viewq.Worker(zone, f"{queue}-{n}", queue, floor.pick, on_completed=floor.count)
        for n in range(ROBOTS)
    ]
    with ThreadPoolExecutor(ROBOTS) as threads:
        runs = [threads.submit(robot.run) for robot in robots]
        try:
            wait([floor.all_picked, *runs], return_when=FIRST_COMPLETED)
        finally:
            for robot in robots:
                robot.stop()
    for run in runs:
        run.result()


def main() -> None:
    parser = argparse.ArgumentParser(description="Runs robots in aisles with little room.")
    parser.add_argument("zone")
    arguments = parser.parse_args()
    queue, floor = f"pick-{uuid.uuid4().hex[:8]}", Floor()
    with connect() as client:
        try:
            zone = client.zone(arguments.zone)
            plan(zone.open_session(), queue)
            work(zone, queue, floor)
        except viewq.ViewqError as error:
            sys.exit(str(error))
    in_aisle, at_pallet = floor.most_at("aisle"), floor.most_at("pallet")
    print(f"{PICKS} picks. Most robots in an aisle: {in_aisle}. At a pallet: {at_pallet}.")
    sys.exit(in_aisle > ROOM or at_pallet > 1)


if __name__ == "__main__":
    main()
