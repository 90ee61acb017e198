"""Finds each module's tests, and runs them outside Maven with the options that its pom gives."""

import math
import os
import re
import subprocess
from collections import defaultdict
from pathlib import Path
from xml.etree import ElementTree

from results import Test, java_cases, method_of

_POM = {"": "http://maven.apache.org/POM/4.0.0"}
_SUREFIRE = ".//plugin[artifactId='maven-surefire-plugin']/configuration/"


class Module:
    """A module that was built with the profile `classpath`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.name = directory.name
        self._poms = [ElementTree.parse(it / "pom.xml") for it in (directory, directory.parent)]

    @staticmethod
    def all_with_tests(root: Path) -> list["Module"]:
        listed = ElementTree.parse(root / "pom.xml").findall("modules/module", _POM)
        directories = [root / str(each.text) for each in listed]
        return [Module(each) for each in directories if (each / "src/test/java").is_dir()]

    def discover(self, reports: Path) -> list[Test]:
        """Returns every test, even in a class whose name Surefire would pass over.

        The tag `manual` marks a tool that is written as a test.
        """
        cases = self._dry_run(reports / "all", "--exclude-tag=manual", "--fail-if-no-tests")
        # A report does not name a test's tags.
        known = set(map(method_of, self._dry_run(reports / "known", "--include-tag=known-issue")))
        tests = (Test(method_of(it), _unique_id_of(it), method_of(it) in known) for it in cases)
        return sorted(tests, key=lambda test: test.unique_id)

    def junit(self, reports: Path, *arguments: str) -> list[str]:
        """Returns a command to run in the module's directory."""
        options = self._expand(self._setting(_SUREFIRE + "argLine"), {})
        target = self.directory / "target"
        path = f"{target}/test-classes:{target}/classes:{(target / 'test.classpath').read_text()}"
        java = [f"{os.environ['JAVA_HOME']}/bin/java", "-ea", *options.split(), "-cp", path]
        launcher = ["org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner"]
        reporting = ["--disable-ansi-colors", f"--reports-dir={reports}"]
        return [*java, *launcher, *reporting, *arguments]

    def parameters(self, properties: dict[str, str]) -> list[str]:
        """Returns the pom's settings for JUnit as options, given properties to override."""
        text = self._poms[0].findtext(_SUREFIRE + "properties/configurationParameters", "", _POM)
        lines = self._expand(text, properties).replace(" ", "").split()
        return [f"--config={line}" for line in lines]

    def environment(self) -> dict[str, str]:
        variables = self._poms[0].findall(_SUREFIRE + "environmentVariables/*", _POM)
        return {each.tag.rpartition("}")[2]: each.text or "" for each in variables}

    def _dry_run(self, reports: Path, *options: str) -> list[ElementTree.Element]:
        everything = ["--scan-classpath=target/test-classes", "--include-classname=.*"]
        dry = ["--config=junit.platform.execution.dryRun.enabled=true", "--details=none"]
        command = self.junit(reports, *everything, *dry, *options)
        subprocess.run(command, cwd=self.directory, check=True)
        return java_cases(reports)

    def _expand(self, text: str, properties: dict[str, str]) -> str:
        return re.sub(
            r"\$\{(.*?)}",
            lambda name: properties.get(name[1]) or self._setting(f"properties/{name[1]}"),
            text,
        )

    def _setting(self, path: str) -> str:
        found = (pom.findtext(path, namespaces=_POM) for pom in self._poms)
        return next(text for text in found if text is not None)


def _unique_id_of(case: ElementTree.Element) -> str:
    return case.findtext("system-out", "").split("unique-id: ")[1].splitlines()[0]


def by_class(tests: list[Test]) -> dict[str, list[Test]]:
    """Returns them by their classes' names, less the project's prefix."""
    classes = defaultdict(list)
    for test in tests:
        classes[test.method.partition("#")[0].removeprefix("io.viewq.")].append(test)
    return classes


def deal(tests: list[Test], total_s: float, shard_s: float) -> list[list[Test]]:
    """Divides a class's tests among enough shards for each to take about `shard_s`."""
    shards = max(1, min(len(tests), math.ceil(total_s / shard_s)))
    return [tests[first::shards] for first in range(shards)]
