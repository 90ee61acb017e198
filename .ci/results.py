"""Counts tests from their runners' reports. A test that did not run is a failure."""

import re
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree


@dataclass(frozen=True)
class Test:
    method: str
    """As class#method."""
    unique_id: str
    is_known_issue: bool = False


@dataclass
class Tally:
    passed: int = 0
    known_issues: int = 0
    """Tests of known issues, which ran and showed their wrong outcomes."""
    failures: list[str] = field(default_factory=list)


def java_cases(reports: Path) -> list[ElementTree.Element]:
    """Reads the reports that Surefire or JUnit's console launcher has left in a directory."""
    files = sorted(reports.glob("TEST-*.xml"))
    return [case for file in files for case in ElementTree.parse(file).iter("testcase")]


def method_of(case: ElementTree.Element) -> str:
    """Returns class#method, which all invocations of a parameterized test share."""
    return case.attrib["classname"] + "#" + re.split(r"[(\[]", case.attrib["name"])[0]


def count_java(cases: Iterable[ElementTree.Element], discovered: Collection[Test]) -> Tally:
    """Takes the tests that should have run."""
    tally = Tally()
    missing = {test.method for test in discovered}
    known_issues = {test.method for test in discovered if test.is_known_issue}
    for case in cases:
        missing.discard(method_of(case))
        problem = next((it for it in case if it.tag in ("failure", "error", "skipped")), None)
        if problem is None and method_of(case) in known_issues:
            tally.known_issues += 1
        elif problem is None:
            tally.passed += 1
        else:
            why = problem.get("message") or problem.text or ""
            name = f"{case.attrib['classname']}#{case.attrib['name']}"
            tally.failures.append(f"{name}: {problem.tag}: {' '.join(why.split())[:300]}")
    tally.failures += [f"{method}: was discovered but did not run" for method in sorted(missing)]
    return tally


def count_unittest(output: str) -> Tally:
    closing = re.search(r"^Ran (\d+) tests? in .*\n\n(?:OK|FAILED)(.*)", output, re.MULTILINE)
    if closing is None:
        return Tally(failures=["ran no test"])
    counts = {kind: int(n) for kind, n in re.findall(r"(\w[\w ]*)=(\d+)", closing[2])}
    return _tally(int(closing[1]), counts)


def count_node(output: str) -> Tally:
    """Reads the closing lines of the TAP reporter."""
    counts = {kind: int(n) for kind, n in re.findall(r"^# (\w+) (\d+)$", output, re.MULTILINE)}
    bad = {kind: counts.get(kind, 0) for kind in ("fail", "cancelled", "skipped", "todo")}
    return _tally(counts.get("tests", 0), bad)


def count_planted(output: str) -> Tally:
    closing = re.search(r"^(\d+) of (\d+) bugs survived$", output, re.MULTILINE)
    if closing is None:
        return Tally(failures=["gave no verdict"])
    return _tally(int(closing[2]), {"survived": int(closing[1])})


def _tally(ran: int, bad: dict[str, int]) -> Tally:
    failures = [f"{kind} ({i + 1} of {n})" for kind, n in bad.items() for i in range(n)]
    if ran == 0 and not failures:
        return Tally(failures=["ran no test"])
    return Tally(max(0, ran - len(failures)), failures=failures)
