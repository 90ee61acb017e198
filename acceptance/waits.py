"""Measures the longest wait of each kind of client when its zone's sequencer fails.

Each kind has five devices, one starting at each node. A device claims, pauses for 20 ms and
claims again. All kinds go through the same failures.
"""

import argparse
import itertools
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import viewq
from cluster import ROOT, Cluster, java
from pages import examples

ZONE = "waits"
PAUSE_S = 0.02
MEASURE_FROM_S, FAIL_AT_S, END_AT_S = 1.0, 1.5, 4.0
SETTLE_S = 4

Claim = Callable[[], object]
Kind = Callable[[list[str]], Claim]  # Makes a device that starts at the first of these nodes.


def python_client(nodes: list[str]) -> Claim:
    session = viewq.Client(nodes[0]).zone(ZONE).open_session()
    return lambda: session.claim("q")


def recipe_in(page: Path) -> Kind:
    names: dict[str, Any] = {}
    exec(examples(page, "python")[0].partition("\nprint(")[0], names)

    def device(nodes: list[str]) -> Claim:
        write, path = names["write"], f"/v1/zones/{ZONE}"
        session = write(nodes, f"{path}/sessions", str(time.time_ns()), {})[1]["session"]
        seqs = itertools.count(1)

        def claim() -> None:
            answer = write(nodes, f"{path}/claim", f"{session}:{next(seqs)}", {"queues": ["q"]})
            assert answer[0] == 200, answer

        return claim

    return device


def longest_wait_s(kind: Kind, nodes: list[str], start: float) -> float:
    claim, waits = kind(nodes), [0.0]
    while (begun := time.monotonic()) < start + END_AT_S:
        claim()
        if begun >= start + MEASURE_FROM_S:
            waits.append(time.monotonic() - begun)
        time.sleep(PAUSE_S)
    return max(waits)


def trial(
    cluster: Cluster,
    fail: Callable[[str], None],
    kinds: dict[str, Kind],
    jvm: subprocess.Popen[str],
) -> dict[str, float]:
    assert jvm.stdin and jvm.stdout
    nodes, victim = list(cluster.addresses.values()), cluster.sequencer_of(ZONE)
    rings = [nodes[first:] + nodes[:first] for first in range(len(nodes))]
    print(int(MEASURE_FROM_S * 1000), int(END_AT_S * 1000), file=jvm.stdin, flush=True)
    start = time.monotonic()
    with ThreadPoolExecutor(len(kinds) * len(rings)) as pool:
        runs = {
            name: [pool.submit(longest_wait_s, kind, list(ring), start) for ring in rings]
            for name, kind in kinds.items()
        }
        time.sleep(FAIL_AT_S)
        fail(victim)
    waits = {name: max(run.result() for run in devices) for name, devices in runs.items()}
    waits["Java client"] = float(jvm.stdout.readline())
    cluster.mend()
    time.sleep(SETTLE_S)
    return waits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=10)
    parser.add_argument("pages", type=Path, nargs="*", default=[ROOT / "docs/api.md"])
    arguments = parser.parse_args()
    kinds: dict[str, Kind] = {"Python client": python_client}
    kinds |= {f"recipe in {page.name}": recipe_in(page) for page in arguments.pages}
    with Cluster(5) as cluster:
        command = java(ROOT / "acceptance/Waits.java", *cluster.addresses.values())
        pipe = subprocess.PIPE
        with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as jvm:
            trial(cluster, lambda _: None, kinds, jvm)  # Lets the JVM start.
            for fail in (cluster.silence, cluster.kill):
                trials = [trial(cluster, fail, kinds, jvm) for _ in range(arguments.trials)]
                for name in trials[0]:
                    ms = [round(waits[name] * 1000) for waits in trials]
                    print(f"{fail.__name__}, {name}: median {statistics.median(ms)} ms of {ms}")


if __name__ == "__main__":
    main()
