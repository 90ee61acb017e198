"""A worker that says what it does, for test_workers.py: KIND NODES ZONE NAME CONCURRENCY.

A payload is an action and its milliseconds. A line of input is a grace, with which it stops.
Probe.java is the same in Java.
"""

import asyncio
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator

import viewq
import viewq.aio

HEARTBEAT_S = 0.5
LEG_S = 0.02


def say(*words: object) -> None:
    os.write(1, " ".join(map(str, words)).lower().encode() + b"\n")


def legs(job: viewq.Job) -> Iterator[None]:
    task, (action, ms) = job.task, job.task.payload.split()
    say("start", task.id, job.is_resumed)
    for _ in range(round(int(ms) / 1000 / LEG_S)):
        at_ms = time.time_ns() // 1_000_000  # First, since a pause may come after the check.
        if action != "deaf":
            job.check()
        say("move", task.id, task.lock, task.token, at_ms)
        yield


def result_of(job: viewq.Job) -> object:
    match job.task.payload.split()[0]:
        case "fail":
            raise ValueError("jammed \ud800" + "倉" * 5000)
        case "dead":
            raise viewq.GiveBackError("no such bin", dead=True)
        case "crash":
            os._exit(9)
        case "huge":
            return "x" * 300_000
    return "done"


def handle(job: viewq.Job) -> object:
    try:
        for _ in legs(job):
            time.sleep(LEG_S)
    except viewq.JobStoppedError as stop:
        say("stopped", job.task.id, stop.reason)
        raise
    return result_of(job)


async def handle_async(job: viewq.Job) -> object:
    try:
        for _ in legs(job):
            await drive(is_deaf=job.task.payload.startswith("deaf"))
    except (viewq.JobStoppedError, asyncio.CancelledError) as stop:
        say("stopped", job.task.id, stop)
        raise
    return result_of(job)


async def drive(*, is_deaf: bool) -> None:
    try:
        await asyncio.sleep(LEG_S)
    except asyncio.CancelledError:
        if not is_deaf:
            raise


def obey(stop: Callable[[float], bool]) -> threading.Thread:
    thread = threading.Thread(
        target=lambda: say("stop", stop(int(os.read(0, 99)) / 1000)), daemon=True
    )
    thread.start()
    return thread


def work(nodes: str, zone: str, name: str, concurrency: str) -> None:
    where = viewq.Client(nodes).zone(zone)
    worker = viewq.Worker(
        where, name, "q", handle, concurrency=int(concurrency), heartbeat_s=HEARTBEAT_S
    )
    stopping = obey(worker.stop)
    worker.run()
    stopping.join()


async def work_async(nodes: str, zone: str, name: str, concurrency: str) -> None:
    # With a short timeout, faults make it find out what it holds again and again.
    where, loop = viewq.aio.Client(nodes, timeout_s=0.2).zone(zone), asyncio.get_running_loop()
    worker = viewq.aio.Worker(
        where, name, "q", handle_async, concurrency=int(concurrency), heartbeat_s=HEARTBEAT_S
    )
    stopping = obey(
        lambda grace_s: asyncio.run_coroutine_threadsafe(worker.stop(grace_s), loop).result()
    )
    await worker.run()
    await asyncio.to_thread(stopping.join)
    os._exit(0)  # `asyncio.run` would wait for a deaf handler.


if __name__ == "__main__":
    try:
        if sys.argv[1] == "aio":
            asyncio.run(work_async(*sys.argv[2:]))
        else:
            work(*sys.argv[2:])
    except viewq.ViewqError as error:
        say("failed", error.code)
