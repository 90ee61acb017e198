"""Measures what the loss of a site costs, as one of its devices sees it.

Start it at the site, on a machine that survives. It enqueues marked tasks in each zone until the
site falls silent. Then it waits for the promotion, and looks for every task that was acknowledged.
"""

import argparse
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import viewq

QUEUE = "marked"
PAUSE_S = 0.05
SILENCE_S = 5
MOST_MISSING_S = 2
MOST_UNREADABLE_S = 120


@dataclass(frozen=True)
class Loss:
    """One zone's acknowledged tasks, each with the time of its answer, and what became of them."""

    answered: dict[str, float]
    kept: set[str]
    read_at: float

    def missing(self) -> list[str]:
        return [task for task in self.answered if task not in self.kept]

    def has_hole(self) -> bool:
        is_kept = [task in self.kept for task in self.answered]
        return is_kept != sorted(is_kept, reverse=True)


def mark_and_find(zone: str, hasty: viewq.Client, patient: viewq.Client) -> Loss:
    patient.zone(zone).queues()  # So that it knows the standby, as a running device does.
    answered = {}
    try:
        for number in itertools.count():
            task = f"marked-{number}"
            hasty.zone(zone).enqueue(QUEUE, viewq.NewTask(number, id=task))
            answered[task] = time.monotonic()
            time.sleep(PAUSE_S)
    except viewq.NoAnswerError:
        pass
    patient.zone(zone).queues()
    read_at = time.monotonic()
    return Loss(answered, {task.id for task in patient.zone(zone).tasks(QUEUE)}, read_at)


def judge(losses: list[Loss]) -> tuple[str, bool]:
    """The site counts as lost at the last answer that any of its zones gave."""
    lost_at = max(max(it.answered.values()) for it in losses)
    missing = [it.answered[task] for it in losses for task in it.missing()]
    missing_s = lost_at - min(missing, default=lost_at)
    unreadable_s = max(it.read_at for it in losses) - lost_at
    has_holes = any(it.has_hole() for it in losses)
    is_met = not has_holes and missing_s <= MOST_MISSING_S and unreadable_s <= MOST_UNREADABLE_S
    lines = [
        f"The lost site had acknowledged {sum(len(it.answered) for it in losses)} marked tasks.",
        f"{len(missing)} are missing, from its last {missing_s:.2f} s.",
        "Some task is missing although a later one was kept." if has_holes else "",
        f"All {len(losses)} zones were read {unreadable_s:.1f} s after the loss.",
        f"check {'passed' if is_met else 'FAILED'}",
    ]
    return "\n".join(filter(None, lines)), is_met


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the directory that viewq init wrote")
    parser.add_argument("nodes", help="the site's own, as HOST:PORT,HOST:PORT,...")
    parser.add_argument("zones", nargs="+", help="enough of its zones to reach all its groups")
    options = parser.parse_args()
    ca = options.cluster / "ca.pem"
    token = (options.cluster / "admin.token").read_text().strip()
    with (
        viewq.Client(options.nodes, ca=ca, token=token, timeout_s=SILENCE_S) as hasty,
        viewq.Client(options.nodes, ca=ca, token=token) as patient,
        ThreadPoolExecutor(len(options.zones)) as threads,
    ):
        losses = list(threads.map(lambda zone: mark_and_find(zone, hasty, patient), options.zones))
    report, is_met = judge(losses)
    print(report)
    return 0 if is_met else 1


if __name__ == "__main__":
    sys.exit(main())
