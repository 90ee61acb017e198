#!/usr/bin/env python3
"""A robot that carries out the tasks in the queue `pick`, whichever servers fail.

    PYTHONPATH=python examples/robot.py wh07 robot-12

It finds the cluster by VIEWQ_NODES, VIEWQ_CLUSTER_ID, VIEWQ_CA and VIEWQ_TOKEN.
"""

import argparse
import contextlib
import os
import signal
import sys

import viewq

LOCAL_NODES = "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420"
LEGS = 3


def pick(job: viewq.Job) -> object:
    print(f"picking {job.task.id!r}: {job.task.payload!r}", flush=True)
    try:
        for _ in range(LEGS):
            job.sleep(0.1)  # Here a real robot would call `job.check()`, and drive.
    except viewq.JobStoppedError as stop:
        print(f"stopped {job.task.id!r}: {stop.reason}", flush=True)  # Here it would brake.
        raise
    return {"picked": True}


def announce(task: viewq.Claim) -> None:
    print(f"completed {task.id!r}", flush=True)


def connect() -> viewq.Client:
    return viewq.Client(
        os.environ.get("VIEWQ_NODES", LOCAL_NODES),
        ca=os.environ.get("VIEWQ_CA"),
        token=os.environ.get("VIEWQ_TOKEN", ""),
        cluster_id=os.environ.get("VIEWQ_CLUSTER_ID", ""),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description="Carries out a zone's tasks until Ctrl-C.")
    parser.add_argument("zone")
    parser.add_argument("worker")
    parser.add_argument("queues", nargs="*", default=["pick"])
    arguments = parser.parse_args()
    with connect() as client, contextlib.suppress(KeyboardInterrupt):
        zone = client.zone(arguments.zone)
        worker = viewq.Worker(zone, arguments.worker, arguments.queues, pick, on_completed=announce)
        signal.signal(signal.SIGTERM, lambda *_: worker.stop(grace_s=5))
        # A handler's children of `fork` would inherit that, and ignore their `terminate()`.
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(
                after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL)
            )
        try:
            worker.run()
        except viewq.ViewqError as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()
