"""The steps of each lane. Tests are found by looking, so no list names them."""

import shutil
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import cached_property, partial
from pathlib import Path

import costs
from costs import Cost
from java import Module, by_class, deal
from results import Tally, Test, count_java, count_node, count_planted, count_unittest, java_cases
from scheduler import Step

ROOT = Path(__file__).resolve().parent.parent

# Their tests only compute, so `mvn verify` runs them. The others' tests mostly wait for real
# sockets, disks and processes, and Maven would run them one module after another.
_VERIFIED_MODULES = ("protocol", "group", "rows", "service")
# These only compute too, but for minutes in which Maven would lint nothing. Each gets so many JVMs.
_LONG_MODULES = {"state": 3, "simulator": 1}
_FIRST = 10_000
"""An expected time that puts a step ahead of the tests."""
_SHARD_S = 75
_UNKNOWN_TEST_S = 5
_UNKNOWN_FILE = Cost(wall_s=120, cpu_s=120)
_FAULT_RUNS = {
    "faults": "--seed 2 --duration 2m --groups 4 --devices 40 --rate 500 --retry-window 1m",
    "moves": "--moves --seed 3 --duration 2m --groups 4 --devices 20 --rate 200 --retry-window 2m",
    "splits": "--splits --load aisles --seed 5 --groups 2 --devices 20 --rate 200"
    " --retry-window 2m",
}


def preparation() -> list[Step]:
    """Returns what must have passed before a lane can be planned."""
    return [
        Step("build", [".ci/build"], ROOT),
        Step("dashboard-lint", ["scripts/check-dashboard", "--lint"], ROOT),
    ]


class Lanes:
    def __init__(self, cores: int, scratch: Path) -> None:
        self._cores = cores
        self._scratch = scratch
        self._costs = costs.read()

    def steps(self, names: list[str]) -> list[Step]:
        steps = [step for name in LANES if name in names for step in LANES[name](self)]
        # Two Mavens that fetch the same jar can leave an empty one, so they take turns.
        named = {step.name: step for step in steps}
        if "format" in named and "verify" in named:
            steps.remove(named["format"])
            steps.append(replace(named["format"], after=[named["verify"]]))
        return steps

    def lint(self) -> Iterator[Step]:
        scripts = ["viewq", "dist/bin/viewq", ".ci/run", ".ci/build", "bench/compare", "bench/wide"]
        scripts.append("frozen/rebuild")
        shellcheck = ["shellcheck", "--external-sources", *scripts, *ROOT.glob("scripts/*")]
        yield Step("shellcheck", [*map(str, shellcheck)], ROOT, expected_s=_FIRST)
        yield Step("python-lint", ["scripts/check-clients", "--lint"], ROOT, expected_s=_FIRST)
        yield Step("format", ["scripts/format", "--check"], ROOT, expected_s=_FIRST)

    def verify(self) -> Iterator[Step]:
        """Builds in a copy, since Maven replaces the jars that other lanes are running."""
        copy = self._scratch / "checkout"
        built = shutil.ignore_patterns("target", "node_modules", ".git", ".*_cache", "*.jsa")
        shutil.copytree(ROOT, copy, ignore=built, symlinks=True)
        modules = [it for it in self._tests if it.name in _VERIFIED_MODULES]

        def count(_: str) -> Tally:
            reports = [copy / it.name / "target/surefire-reports" for it in modules]
            return count_java(
                (case for each in reports for case in java_cases(each)),
                [test for it in modules for test in self._tests[it]],
            )

        command = ["mvn", "verify", "--batch-mode", "--no-transfer-progress", "--threads", "1"]
        command += [
            "-Pslow",
            "-Dtest=" + ",".join(f"io/viewq/{it.name}/**/*Test" for it in modules),
            "-Dsurefire.failIfNoSpecifiedTests=false",
            # Later modules still get their lint and tests, and `count` fails the step.
            "-Dmaven.test.failure.ignore",
        ]
        verify = Step("verify", command, copy, 2, _FIRST + 1, count=count)
        yield verify
        archive = self._timed("archive", ["scripts/check-archive"], copy)
        yield replace(archive, after=[verify], expected_s=_FIRST)

    def planted(self) -> Iterator[Step]:
        """Outdated hints triple its work, so it also uses what the other steps leave idle."""
        threads = max(2, self._cores * 5 // 8)
        command = ["scripts/plant-bugs", "--built", f"--threads={threads}"]
        cores = max(2, self._cores // 4)
        yield Step("planted", ["nice", *command], ROOT, cores, _FIRST, count=count_planted)

    def java(self) -> Iterator[Step]:
        for module, tests in self._tests.items():
            if module.name in _LONG_MODULES:
                yield from self._computations(module, tests)
            elif module.name not in _VERIFIED_MODULES:
                for name, methods in by_class(tests).items():
                    yield from self._shards(module, name, methods)

    def python(self) -> Iterator[Step]:
        for folder in ("python/tests", "acceptance", ".ci"):
            for file in sorted((ROOT / folder).rglob("test*.py")):
                name = str(file.relative_to(ROOT).with_suffix("")).strip(".").replace("/", ".")
                command = ["python", "-m", "unittest", "discover", "--verbose"]
                command += ["--start-directory", str(file.parent), "--pattern", file.name]
                yield replace(self._timed(name, command, ROOT), count=count_unittest)

    def dashboard(self) -> Iterator[Step]:
        # A test that sets up a firewall insists on a network that nothing has touched.
        untouched = ["unshare", "--map-root-user", "--net"]
        for pattern, prefix in (("*.test.js", []), ("*.isolated.js", untouched)):
            for file in sorted((ROOT / "dashboard/src/test").rglob(pattern)):
                command = [*prefix, "node", "--test", "--test-reporter=tap", str(file)]
                step = self._timed(f"dashboard.{file.stem}", command, ROOT / "dashboard")
                yield replace(step, count=count_node)

    def faults(self) -> Iterator[Step]:
        for name, options in _FAULT_RUNS.items():
            yield self._timed(name, ["./viewq", "faults", *options.split()], ROOT)

    def upgrade(self) -> Iterator[Step]:
        """The earlier build is made apart, since a timed step has no network to fetch jars on."""
        build = Step("upgrade-build", ["scripts/check-upgrade", "build"], ROOT, 2, _FIRST)
        yield build
        for name in ("roll", "roll-frozen", "faults"):
            step = self._timed(f"upgrade-{name}", ["scripts/check-upgrade", name], ROOT)
            yield replace(step, after=[build], expected_s=_FIRST)
        # The script's own step would have Maven replace classes that other lanes are running.
        state = Module(ROOT / "state")
        test = "--select-class=io.viewq.state.compatibility.SameAsLastReleaseTest"
        yield Step(
            "upgrade-entries",
            state.junit(self._scratch / "entries", test, "--fail-if-no-tests"),
            state.directory,
            expected_s=_FIRST,
            after=[build],
            environment={"VIEWQ_LAST_RELEASE": str(ROOT / "target/earlier/last")},
        )

    @cached_property
    def _tests(self) -> dict[Module, list[Test]]:
        modules = Module.all_with_tests(ROOT)
        with ThreadPoolExecutor(self._cores) as pool:
            found = pool.map(lambda it: it.discover(self._scratch / it.name), modules)
            return dict(zip(modules, found, strict=True))

    def _computations(self, module: Module, tests: list[Test]) -> Iterator[Step]:
        """Deals whole classes among a few JVMs, which so compile the same code only once."""
        threads = max(2, self._cores // 4)
        parameters = module.parameters({"test.share": str(threads / self._cores)})
        classes = list(by_class(tests).items())
        parts = _LONG_MODULES[module.name]
        for part in range(parts):
            name = f"{module.name}-{part + 1}"
            reports = self._scratch / name
            dealt = dict(classes[part::parts])
            selectors = [f"--select-class=io.viewq.{it}" for it in dealt]
            yield Step(
                name,
                module.junit(reports, "--exclude-tag=manual", *parameters, *selectors),
                module.directory,
                threads * 0.7 if parameters else 1,
                _FIRST,
                count=partial(_count_shard, reports, [t for it in dealt.values() for t in it]),
            )

    def _shards(self, module: Module, name: str, tests: list[Test]) -> Iterator[Step]:
        guess_s = _UNKNOWN_TEST_S * len(tests)
        cost = self._costs.get(name, Cost(guess_s, guess_s))
        # Each shard repeats its class's setup, which is a waste where they would run in turn.
        shards = deal(tests, cost.wall_s, _SHARD_S * max(1, 16 / self._cores))
        for number, shard in enumerate(shards, start=1):
            reports = self._scratch / f"{name}-{number}"
            selectors = [f"--select-unique-id={test.unique_id}" for test in shard]
            yield Step(
                f"{name}-{number}",
                module.junit(reports, "--details=testfeed", *selectors),
                module.directory,
                cost.cores(),
                cost.wall_s / len(shards),
                is_timed=True,
                environment=module.environment(),
                count=partial(_count_shard, reports, shard),
            )

    def _timed(self, name: str, command: list[str], directory: Path) -> Step:
        cost = self._costs.get(name, _UNKNOWN_FILE)
        return Step(name, command, directory, cost.cores(), cost.wall_s, is_timed=True)


def _count_shard(reports: Path, tests: list[Test], _: str) -> Tally:
    return count_java(java_cases(reports), tests)


LANES: dict[str, Callable[[Lanes], Iterator[Step]]] = {
    "lint": Lanes.lint,
    "verify": Lanes.verify,
    "planted": Lanes.planted,
    "java": Lanes.java,
    "python": Lanes.python,
    "dashboard": Lanes.dashboard,
    "faults": Lanes.faults,
    "upgrade": Lanes.upgrade,
}
