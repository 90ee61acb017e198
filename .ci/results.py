"""Counts tests from their runners' reports. A test that did not run is a failure."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree


@dataclass
class Tally:
    passed: int = 0
    expected_failures: int = 0
    """Tests of known issues, which ran and failed as they are marked to."""
    failures: list[str] = field(default_factory=list)


def java_cases(reports: Path) -> list[ElementTree.Element]:
    """Reads the reports that Surefire or JUnit's console launcher has left in a directory."""
    files = sorted(reports.glob("TEST-*.xml"))
    return [case for file in files for case in ElementTree.parse(file).iter("testcase")]


def method_of(case: ElementTree.Element) -> str:
    """Returns class#method, which all invocations of a parameterized test share."""
    return case.attrib["classname"] + "#" + re.split(r"[(\[]", case.attrib["name"])[0]


def count_java(cases: Iterable[ElementTree.Element], discovered: Iterable[str]) -> Tally:
    """Takes the methods that should have run, as `method_of` names them."""
    tally = Tally()
    missing = set(discovered)
    for case in cases:
        missing.discard(method_of(case))
        problem = next((it for it in case if it.tag in ("failure", "error", "skipped")), None)
        if problem is None:
            tally.passed += 1
        elif problem.tag == "skipped" and _is_expected_failure(problem.text or ""):
            tally.expected_failures += 1
        else:
            why = problem.get("message") or problem.text or ""
            name = f"{case.attrib['classname']}#{case.attrib['name']}"
            tally.failures.append(f"{name}: {problem.tag}: {' '.join(why.split())[:300]}")
    tally.failures += [f"{method}: was discovered but did not run" for method in sorted(missing)]
    return tally


def _is_expected_failure(trace: str) -> bool:
    """An assumption that fails within such a test is thrown from elsewhere, and is a plain skip."""
    first_frame = re.search(r"^\s+at (.*)", trace, re.MULTILINE)
    return first_frame is not None and "ExpectedToFailExtension" in first_frame[1]


def count_unittest(output: str) -> Tally:
    closing = re.search(r"^Ran (\d+) tests? in .*\n\n(?:OK|FAILED)(.*)", output, re.MULTILINE)
    if closing is None:
        return Tally(failures=["ran no test"])
    counts = {kind: int(n) for kind, n in re.findall(r"(\w[\w ]*)=(\d+)", closing[2])}
    return _tally(int(closing[1]), counts.pop("expected failures", 0), counts)


def count_node(output: str) -> Tally:
    """Reads the closing lines of the TAP reporter."""
    counts = {kind: int(n) for kind, n in re.findall(r"^# (\w+) (\d+)$", output, re.MULTILINE)}
    bad = {kind: counts.get(kind, 0) for kind in ("fail", "cancelled", "skipped")}
    return _tally(counts.get("tests", 0), counts.get("todo", 0), bad)


def count_planted(output: str) -> Tally:
    closing = re.search(r"^(\d+) of (\d+) bugs survived$", output, re.MULTILINE)
    if closing is None:
        return Tally(failures=["gave no verdict"])
    return _tally(int(closing[2]), 0, {"survived": int(closing[1])})


def _tally(ran: int, expected_failures: int, bad: dict[str, int]) -> Tally:
    failures = [f"{kind} ({i + 1} of {n})" for kind, n in bad.items() for i in range(n)]
    if ran == 0 and not failures:
        return Tally(failures=["ran no test"])
    return Tally(max(0, ran - expected_failures - len(failures)), expected_failures, failures)
