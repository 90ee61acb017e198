"""A worker that says what it does: KIND NODES ZONE NAME CONCURRENCY HEARTBEAT.

A payload is an action and its milliseconds. A line of input is a grace, with which it stops.
The process and its client live until the input ends. The heartbeat is `quick` or `longest`.
Probe.java is the same in Java.
"""

import asyncio
import builtins
import math
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator

import viewq
import viewq.aio

HEARTBEATS_S = {"quick": 0.5, "longest": math.inf}
LEG_S = 0.02

stops: list[BaseException] = []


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
        case "later":
            raise viewq.GiveBackError("busy", delay_ms=600_000.5)
        case "foreign":
            raise stops[0]
        case "crash":
            os._exit(9)
        case "huge":
            return "x" * 300_000
    return "done"


def note_stop(job: viewq.Job, stop: BaseException) -> BaseException:
    """Returns what the handler raises."""
    say("stopped", job.task.id, stop)
    stops.append(stop)
    if job.task.payload.startswith("wrap") and isinstance(stop, viewq.JobStoppedError):
        return builtins.ExceptionGroup("in a task group", [stop])
    return stop


def handle(job: viewq.Job, worker: viewq.Worker) -> object:
    try:
        for _ in legs(job):
            time.sleep(LEG_S)
        if job.task.payload.startswith("sleep"):
            job.sleep(math.inf)
    except viewq.JobStoppedError as stop:
        raise note_stop(job, stop) from None
    if job.task.payload.startswith("quit"):
        worker.stop()
    return result_of(job)


async def handle_async(job: viewq.Job, worker: viewq.aio.Worker) -> object:
    try:
        for _ in legs(job):
            await drive(is_deaf=job.task.payload.startswith("deaf"))
        if job.task.payload.startswith("sleep"):
            await asyncio.Event().wait()
    except (viewq.JobStoppedError, asyncio.CancelledError) as stop:
        raise note_stop(job, stop) from None
    if job.task.payload.startswith("quit"):
        asyncio.get_running_loop().call_soon(time.sleep, 0.5)  # The event loop has other work.
        await worker.stop()
    return result_of(job)


async def drive(*, is_deaf: bool) -> None:
    try:
        await asyncio.sleep(LEG_S)
    except asyncio.CancelledError:
        if not is_deaf:
            raise


def obey(stop: Callable[[float], bool]) -> threading.Thread:
    def read() -> None:
        while line := os.read(0, 99):
            say("stop", stop(int(line) / 1000))

    thread = threading.Thread(target=read, daemon=True)
    thread.start()
    return thread


def work(nodes: str, zone: str, name: str, concurrency: str, heartbeat: str) -> None:
    worker: viewq.Worker = viewq.Worker(
        viewq.Client(nodes).zone(zone),
        name,
        "q",
        lambda job: handle(job, worker),
        concurrency=int(concurrency),
        heartbeat_s=HEARTBEATS_S[heartbeat],
        on_completed=lambda task: task.payload.startswith("last") and worker.stop(math.inf),
    )
    stopping = obey(worker.stop)
    worker.run()
    say("returned")
    stopping.join()


async def work_async(nodes: str, zone: str, name: str, concurrency: str, heartbeat: str) -> None:
    # With a short timeout, faults make it repeat its openings and reads.
    where, loop = viewq.aio.Client(nodes, timeout_s=0.2).zone(zone), asyncio.get_running_loop()
    worker: viewq.aio.Worker = viewq.aio.Worker(
        where,
        name,
        "q",
        lambda job: handle_async(job, worker),
        concurrency=int(concurrency),
        heartbeat_s=HEARTBEATS_S[heartbeat],
        on_completed=lambda task: task.payload.startswith("last") and worker.stop(math.inf),
    )
    stopping = obey(
        lambda grace_s: asyncio.run_coroutine_threadsafe(worker.stop(grace_s), loop).result()
    )
    await worker.run()
    say("returned")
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
