#!/usr/bin/env python3
"""A robot that carries out the tasks in the queue `pick`, whichever servers fail.

    PYTHONPATH=python examples/robot.py wh07 robot-12

It finds the cluster by VIEWQ_NODES, VIEWQ_CLUSTER_ID, VIEWQ_CA and VIEWQ_TOKEN.
"""

import argparse
import contextlib
import os
import sys
import time

import viewq

LOCAL_NODES = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420"
QUEUE = "pick"
LEGS = 3


def work(session: viewq.Session) -> None:
    tasks = list(session.held)  # What it was doing before its reboot.
    while True:
        if not tasks:
            tasks = session.claim(QUEUE, wait_ms=30_000)
            continue
        task = tasks.pop(0)
        try:
            tasks += carry_out(session, task)
        except viewq.TaskError as error:
            print(f"lost {task.id!r}: {error}", flush=True)  # A supervisor has released it.


def carry_out(session: viewq.Session, task: viewq.Claim) -> list[viewq.Claim]:
    """Returns the next task, if the step that completed this one found any."""
    print(f"picking {task.id!r}: {task.payload!r}", flush=True)
    for _ in range(LEGS):
        if session.extend(task).cancel_requested:
            session.requeue(task, reason="stopped on request")
            print(f"stopped {task.id!r}", flush=True)
            return []
        time.sleep(0.1)  # Here a real robot would drive.
    following = session.complete(task, {"picked": True}, next_from=QUEUE)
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
            work(client.zone(arguments.zone).open_session(arguments.worker))
        except viewq.ViewqError as error:
            # If another robot has taken this name, a new session would only fight it.
            sys.exit(str(error))


if __name__ == "__main__":
    main()
