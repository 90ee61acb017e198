#!/usr/bin/env python3
"""A small warehouse management system. docs/guide/warehouse.md walks through it.

    PYTHONPATH=python examples/office.py wh07 wave morning 20

It finds the cluster as robot.py does.
"""

import argparse
import contextlib
import sqlite3
import sys

from robot import connect

import viewq

STEPS = ("pick", "pack", "ship")
BATCH = 1000
PALLETS = 7

SCHEMA = """
CREATE TABLE IF NOT EXISTS tasks (id TEXT PRIMARY KEY, queue, wave, last_event, worker, events);
CREATE TABLE IF NOT EXISTS cursors (zone TEXT PRIMARY KEY, next);
"""
# Counting makes an event that is missed or repeated show in the table.
NOTE_EVENT = """
INSERT INTO tasks VALUES (?, ?, ?, ?, ?, 1) ON CONFLICT (id) DO UPDATE SET queue = excluded.queue,
  wave = excluded.wave, last_event = excluded.last_event, worker = excluded.worker,
  events = events + 1
"""


def start_wave(zone: viewq.Zone, wave: str, orders: int) -> None:
    """The ids make it safe to run again after a crash: only what is missing is added."""
    office, added = zone.open_session(), 0
    for first in range(0, orders, BATCH):
        numbers = range(first, min(first + BATCH, orders))
        for at, step in enumerate(STEPS):
            tasks = [
                viewq.NewTask(
                    {"order": number, "step": step},
                    id=f"{wave}-{number}-{step}",
                    tag=wave,
                    lock=f"pallet-{number % PALLETS}" if step == "pick" else None,
                    after=[f"{wave}-{number}-{STEPS[at - 1]}"] if at else None,
                )
                for number in numbers
            ]
            for task in office.enqueue(step, *tasks):
                if task.conflict:
                    raise SystemExit(f"The id {task.id} belongs to other work.")
                added += task.created
    print(f"{added} tasks were added.")


def recall(zone: viewq.Zone, wave: str) -> None:
    counts = zone.open_session().cancel_all(tag=wave)
    print(f"{counts.cancelled} were cancelled, and {counts.cancel_requested} asked to stop.")


def mirror(zone: viewq.Zone, file: str) -> None:
    """A page and its cursor are saved in one transaction, so a crash loses both or neither."""
    with contextlib.closing(sqlite3.connect(file, timeout=60)) as database:
        database.executescript(SCHEMA)
        cursors = dict(database.execute("SELECT zone, next FROM cursors"))
        if cursors.keys() - {zone.name}:
            sys.exit(f"{file} mirrors another zone. Name a new file.")
        for page in zone.follow_pages(cursors.get(zone.name)):
            rows = [(it.task, it.queue, it.tag, it.event, it.worker) for it in page.events]
            with database:
                database.executemany(NOTE_EVENT, rows)
                database.execute("REPLACE INTO cursors VALUES (?, ?)", (zone.name, page.next))


def main() -> None:
    parser = argparse.ArgumentParser(description="Runs a zone's waves of orders.")
    parser.add_argument("zone")
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("wave", help="enqueue orders of three steps each")
    command.add_argument("wave")
    command.add_argument("orders", type=int)
    command.set_defaults(run=start_wave)
    command = commands.add_parser("recall", help="cancel what is left of a wave")
    command.add_argument("wave")
    command.set_defaults(run=recall)
    command = commands.add_parser("progress", help="count a wave's tasks by state")
    command.add_argument("wave")
    command.set_defaults(run=lambda zone, wave: print(zone.tag(wave)))
    command = commands.add_parser("mirror", help="keep a SQLite table of all tasks, until Ctrl-C")
    command.add_argument("file")
    command.set_defaults(run=mirror)
    arguments = vars(parser.parse_args())
    with connect() as client, contextlib.suppress(KeyboardInterrupt):
        try:
            arguments.pop("run")(client.zone(arguments.pop("zone")), **arguments)
        except viewq.EventsExpiredError as error:
            sys.exit(f"{error} Name a new file, which will begin with the oldest event.")
        except (viewq.ViewqError, sqlite3.Error) as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()
