"""Measures how soon Python's waiting claims and reads of events leave a silent sequencer.

One of each waits at every node. The sequencer is frozen, and their tasks are then enqueued at
another node. The waits count from the freeze.
"""

import argparse
import random
import statistics
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import viewq
from cluster import Cluster

ZONE = "parked"
PARKING_S = 2
SETTLING_S = 11  # Nodes allow for the silences of the last 10 s, such as those of a start.


def park(node: str, queue: str, kind: str) -> float:
    """Returns when a task of the queue, or its event, has come."""
    with viewq.Client(node) as client:
        zone = client.zone(ZONE)
        if kind == "claim":
            assert zone.open_session().claim(queue, wait_ms=30_000)
        else:
            next(event for event in zone.follow("now") if event.queue == queue)
        return time.monotonic()


def trial(cluster: Cluster, *, is_idle: bool) -> dict[str, float]:
    time.sleep(SETTLING_S)
    victim, queue = cluster.sequencer_of(ZONE), str(uuid.uuid4())
    nodes = list(cluster.addresses.values())
    healthy = next(node for node in nodes if node != cluster.addresses[victim])
    with viewq.Client(healthy) as client, ThreadPoolExecutor(2 * len(nodes)) as pool:
        office = client.zone(ZONE).open_session()
        parked = {
            kind: [pool.submit(park, node, queue, kind) for node in nodes]
            for kind in ("claim", "events")
        }
        time.sleep(PARKING_S)
        if not is_idle:
            office.enqueue("other", viewq.NewTask(0))
        time.sleep(0.2 + random.random() / 2)  # At any moment between two pings.
        cluster.silence(victim)
        frozen = time.monotonic()
        office.enqueue(queue, *[viewq.NewTask(0)] * len(nodes))
        ends = {"enqueue": time.monotonic()}
    ends |= {kind: max(run.result() for run in runs) for kind, runs in parked.items()}
    cluster.kill(victim)  # If it woke, the others would doubt it later from then on.
    cluster.mend()
    return {kind: end - frozen for kind, end in ends.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("--idle", action="store_true", help="write nothing just before the freeze")
    arguments = parser.parse_args()
    with Cluster(5) as cluster:
        trials = [trial(cluster, is_idle=arguments.idle) for _ in range(arguments.trials)]
    for kind in trials[0]:
        ms = [round(waits[kind] * 1000) for waits in trials]
        print(f"{kind}: median {statistics.median(ms)} ms of {ms}")


if __name__ == "__main__":
    main()
