"""The Python devices of `viewq bench --scenario silent-python`: KIND ZONE COUNT.

A device enqueues a task in a queue of its own, claims it, completes it and starts again. Its KIND
is `python`, for the client, or `recipe`, for the code in the manual as it stands there. For each
answer it prints its number, the verb, and when it asked and was answered by the monotonic clock.
The script ends at a wrong answer, or with its input.
"""

import http.client
import itertools
import os
import ssl
import sys
import threading
import time
import traceback
import uuid
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import viewq
from pages import examples

PAUSE_S = 0.02
CA, TOKEN = os.environ.get("VIEWQ_CA") or None, os.environ.get("VIEWQ_TOKEN", "")


def with_client(nodes: list[str], zone: str, queue: str) -> Iterator[str]:
    """Makes one operation for each verb that it yields."""
    session = viewq.Client(nodes[0], ca=CA, token=TOKEN or "").zone(zone).open_session()
    for number in itertools.count():
        session.enqueue(queue, viewq.NewTask(number))
        yield "ENQUEUE"
        [task] = session.claim(queue, max=2)
        assert (task.payload, task.attempt) == (number, 1), task
        yield "CLAIM"
        session.complete(task)
        yield "COMPLETE"


def with_recipe(nodes: list[str], zone: str, queue: str) -> Iterator[str]:
    write = recipe()

    def call(path: str, key: str, body: object) -> Any:
        status, answer = write(nodes, f"/v1/zones/{zone}/{path}", key, body)
        assert status == 200, answer
        return answer

    session = call("sessions", queue, {})["session"]
    ids = (f"{session}:{seq}" for seq in itertools.count(1))
    for number in itertools.count():
        call("enqueue", next(ids), {"queue": queue, "tasks": [{"payload": number}]})
        yield "ENQUEUE"
        [task] = call("claim", next(ids), {"queues": [queue], "max": 2})["tasks"]
        assert (task["payload"], task["attempt"]) == (number, 1), task
        yield "CLAIM"
        call("complete", next(ids), {"task": task["id"], "token": task["token"]})
        yield "COMPLETE"


def recipe() -> Any:
    """Returns the manual's `write`, with TLS and a token if the cluster needs them."""
    names: dict[str, Any] = {}
    page = Path(__file__).parent.parent / "docs/api.md"
    exec(examples(page, "python")[0].partition("\nprint(")[0], names)
    if CA:
        context, fetch = ssl.create_default_context(cafile=CA), names["fetch"]

        def connection(node: str, timeout: float) -> http.client.HTTPSConnection:
            return http.client.HTTPSConnection(node, timeout=timeout, context=context)

        def fetch_with_token(to: object, path: str, headers: dict[str, str], *rest: object) -> Any:
            return fetch(to, path, headers | {"Authorization": f"Bearer {TOKEN}"}, *rest)

        client = SimpleNamespace(**vars(http.client) | {"HTTPConnection": connection})
        names |= {"http": SimpleNamespace(client=client), "fetch": fetch_with_token}
    return names["write"]


def work(number: int, operations: Iterator[str]) -> None:
    try:
        while True:
            asked = time.monotonic_ns()
            verb = next(operations)
            os.write(1, f"{number} {verb} {asked} {time.monotonic_ns()}\n".encode())
            time.sleep(PAUSE_S)
    finally:
        traceback.print_exc()
        os._exit(1)


def main(kind: str, zone: str, count: str) -> None:
    nodes = os.environ["VIEWQ_NODES"].split(",")
    device = {"python": with_client, "recipe": with_recipe}[kind]
    for number in range(int(count)):
        first = number % len(nodes)
        operations = device(nodes[first:] + nodes[:first], zone, str(uuid.uuid4()))
        threading.Thread(target=work, args=[number, operations], daemon=True).start()
    sys.stdin.read()


if __name__ == "__main__":
    main(*sys.argv[1:])
