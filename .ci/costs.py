"""What tests took in an earlier run. It only sets their order and how many run at a time."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from scheduler import Finished

_FILE = Path(__file__).with_name("costs.txt")
_HEADER = "# Name, seconds, CPU-seconds. A test may be missing. `.ci/run --record` rewrites this.\n"


@dataclass(frozen=True)
class Cost:
    wall_s: float
    cpu_s: float

    def cores(self) -> float:
        """A node that gets no CPU for 200 ms is suspected, so this leaves room for bursts."""
        return min(6, 0.5 + 1.5 * self.cpu_s / max(1, self.wall_s))


def read() -> dict[str, Cost]:
    rows = (line.split() for line in _FILE.read_text().splitlines() if not line.startswith("#"))
    return {name: Cost(float(wall), float(cpu)) for name, wall, cpu in rows}


def record(finished: Iterable[Finished]) -> None:
    """Adds up the shards of each class, whose names end in a dash and a number."""
    shards = defaultdict(list)
    for each in finished:
        if each.step.is_timed:
            name, _, number = each.step.name.rpartition("-")
            shards[name if number.isdigit() else each.step.name].append(each)
    rows = (
        f"{name} {sum(it.wall_s for it in all_):.0f} {sum(it.cpu_s for it in all_):.0f}\n"
        for name, all_ in sorted(shards.items())
    )
    _FILE.write_text(_HEADER + "".join(rows))
