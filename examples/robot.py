#!/usr/bin/env python3
"""A robot that carries out the tasks in the queue `pick`, whichever servers fail.

    PYTHONPATH=python examples/robot.py wh07 robot-12

It finds the cluster by VIEWQ_NODES, VIEWQ_CLUSTER_ID, VIEWQ_CA and VIEWQ_TOKEN.
"""

import argparse
import contextlib
import hashlib
import os
import sys
import tempfile
import time
from pathlib import Path

import viewq

LOCAL_NODES = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420"
QUEUE = "pick"
LEGS = 3
MAX_RESUMPTIONS = 3


class Robot:
    def __init__(self, zone: viewq.Zone, worker: str) -> None:
        self.zone = zone
        self.session = zone.open_session(worker)
        # If a completion does not get through, the task is still held but must not be picked again.
        # It goes by its id and attempt, since a restore of the cluster gives it another token.
        self.picked: tuple[str, int] | None = None
        # A real robot keeps this file on a disk that outlasts its reboots.
        name = hashlib.sha256(f"{zone.name}\n{worker}".encode()).hexdigest()
        self.resumptions = Path(tempfile.gettempdir(), f"viewq-robot-{name}")

    def work(self) -> None:
        tasks = list(self.session.held)  # What it was doing before its reboot.
        while True:
            try:
                if tasks:
                    task = tasks.pop(0)
                    is_resumed = task in self.session.held
                    tasks += self.resume(task) if is_resumed else self.carry_out(task)
                else:
                    self.picked = None
                    tasks = self.session.claim(QUEUE, wait_ms=30_000)
            except viewq.TaskError as error:
                print(f"lost {task.id!r}: {error}", flush=True)  # A supervisor has released it.
            except (viewq.OutcomeUnknownError, viewq.SessionEndedError) as error:
                tasks = self.recover(error)

    def recover(self, error: viewq.ViewqError) -> list[viewq.Claim]:
        """After a long time without Wi-Fi an answer is gone for good, but not what it holds."""
        if isinstance(error, viewq.AccessError):
            raise error  # Only another token helps. After its restart it goes on from `held`.
        if error.code == "session_superseded":
            raise error  # Another robot has taken this name, and a new session would only fight it.
        if error.code == "session_expired":
            self.session = self.zone.open_session(self.session.worker)
        return self.zone.held_by(self.session.worker)

    def resume(self, task: viewq.Claim) -> list[viewq.Claim]:
        """Resuming is no new attempt, so `max_attempts` alone would never end a crash loop."""
        note = self.resumptions.read_text().split() if self.resumptions.exists() else []
        count = int(note[1]) if note[:-1] == [str(task.token)] else 0
        if count < MAX_RESUMPTIONS:
            self.resumptions.write_text(f"{task.token} {count + 1}")
            following = self.carry_out(task)
        else:
            self.session.requeue(task, reason="it keeps crashing the robot")
            print(f"gave up {task.id!r}", flush=True)
            following = []
        self.resumptions.unlink(missing_ok=True)
        return following

    def carry_out(self, task: viewq.Claim) -> list[viewq.Claim]:
        """Returns the next task, if the step that completed this one found any."""
        if (task.id, task.attempt) != self.picked:
            print(f"picking {task.id!r}: {task.payload!r}", flush=True)
            for _ in range(LEGS):
                if self.session.extend(task).cancel_requested:
                    self.session.requeue(task, reason="stopped on request")
                    print(f"stopped {task.id!r}", flush=True)
                    return []
                time.sleep(0.1)  # Here a real robot would drive.
            self.picked = task.id, task.attempt
        following = self.session.complete(task, {"picked": True}, next_from=QUEUE)
        self.picked = None  # A later task may have the same id.
        print(f"completed {task.id!r}", flush=True)
        return following


def main() -> None:
    parser = argparse.ArgumentParser(description="Carries out a zone's tasks until Ctrl-C.")
    parser.add_argument("zone")
    parser.add_argument("worker")
    arguments = parser.parse_args()
    client = viewq.Client(
        os.environ.get("VIEWQ_NODES", LOCAL_NODES),
        ca=os.environ.get("VIEWQ_CA"),
        token=os.environ.get("VIEWQ_TOKEN", ""),
        cluster_id=os.environ.get("VIEWQ_CLUSTER_ID", ""),
    )
    with client, contextlib.suppress(KeyboardInterrupt):
        try:
            Robot(client.zone(arguments.zone), arguments.worker).work()
        except viewq.ViewqError as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()
