"""The program behind .ci/run."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

import costs
import scheduler
from lanes import LANES, ROOT, Lanes, preparation
from scheduler import Finished, Step

_LOGS = ROOT / "target/ci"
_TAIL_LINES = 60


def main() -> int:
    arguments = _parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.environ["LC_ALL"] = "C.UTF-8"
    os.environ["MAVEN_OPTS"] = " ".join(
        [os.environ.get("MAVEN_OPTS", ""), "--sun-misc-unsafe-memory-access=allow"]
    )
    shutil.rmtree(_LOGS, ignore_errors=True)
    _LOGS.mkdir(parents=True)
    began = time.monotonic()

    finished = _run(preparation(), arguments.cores, began)
    if not any(each.tally.failures for each in finished if each.step.name == "build"):
        with tempfile.TemporaryDirectory(prefix="viewq-ci-") as scratch:
            steps = Lanes(arguments.cores, Path(scratch)).steps(arguments.lanes or list(LANES))
            finished += _run(_choose(steps, arguments.only), arguments.cores, began)
    if arguments.record:
        costs.record(finished)
    return _report(finished)


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog=".ci/run", description="Runs every check and test.")
    parser.add_argument("lanes", nargs="*", metavar="LANE", help=f"any of {', '.join(LANES)}")
    parser.add_argument(
        "--only", action="append", metavar="TEXT", help="just the steps with this in their names"
    )
    parser.add_argument(
        "--cores", type=int, default=len(os.sched_getaffinity(0)), help="default: %(default)s"
    )
    parser.add_argument("--record", action="store_true", help="rewrite .ci/costs.txt")
    arguments = parser.parse_intermixed_args()
    if unknown := set(arguments.lanes) - set(LANES):
        parser.error(f"there is no lane {min(unknown)}, only {', '.join(LANES)}")
    if arguments.cores < 1:
        parser.error("--cores must be at least 1")
    if arguments.record and (arguments.lanes or arguments.only):
        parser.error("--record needs a whole run")
    return arguments


def _choose(steps: list[Step], only: list[str] | None) -> list[Step]:
    chosen = [step for step in steps if not only or any(text in step.name for text in only)]
    if not chosen:
        sys.exit(f"No step has {only} in its name.")
    needed = {earlier for step in chosen for earlier in step.after}
    return [step for step in steps if step in chosen or step in needed]


def _run(steps: Sequence[Step], cores: int, began: float) -> list[Finished]:
    finished = []
    for each in scheduler.run(steps, cores, _LOGS):
        minutes, seconds = divmod(int(time.monotonic() - began), 60)
        verdict = "FAIL" if each.tally.failures else "ok"
        took = f"{each.wall_s:4.0f} s {each.cpu_s:5.0f} CPU-s"
        print(f"{minutes:2}:{seconds:02} {verdict:4} {took}  {each.step.name}", flush=True)
        finished.append(each)
    return finished


def _report(finished: list[Finished]) -> int:
    failed = [each for each in finished if each.tally.failures]
    for each in failed:
        print(f"\n==== The end of {each.log}")
        for line in each.log.read_text(errors="replace").splitlines()[-_TAIL_LINES:]:
            print(f"  | {line[:400]}")
    print()
    for each in failed:
        for failure in each.tally.failures:
            print(f"FAIL {each.step.name}: {failure}")
    known = sum(each.tally.known_issues for each in finished)
    print(f"{known} tests of known issues showed their wrong outcomes. Logs are in {_LOGS}.")
    passed = sum(each.tally.passed for each in finished)
    print(f"{passed} passed, {sum(len(each.tally.failures) for each in failed)} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
