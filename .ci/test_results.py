"""Shows that the run fails for a test that fails, is skipped or is left out."""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from xml.etree import ElementTree

from java import Module, deal
from lanes import ROOT
from results import Tally, Test, count_java, count_node, count_planted, count_unittest, java_cases


class JavaTest(unittest.TestCase):
    def test_a_shard_that_leaves_out_a_discovered_test_fails(self) -> None:
        module = Module(ROOT / "protocol")
        with tempfile.TemporaryDirectory() as scratch:
            left_out, *others = found = module.discover(Path(scratch, "all"))
            selectors = [f"--select-unique-id={test.unique_id}" for test in others]
            subprocess.run(
                module.junit(Path(scratch), *selectors), cwd=module.directory, check=True
            )

            tally = count_java(java_cases(Path(scratch)), found)

        self.assertGreaterEqual(tally.passed, len(others))
        self.assertEqual(tally.failures, [f"{left_out.method}: was discovered but did not run"])

    def test_a_known_issue_is_counted_apart(self) -> None:
        self.assertEqual(_count("", is_known_issue=True), Tally(known_issues=1))
        self.assertEqual(_count("", is_known_issue=False), Tally(passed=1))

    def test_not_even_a_known_issue_may_fail_or_be_skipped(self) -> None:
        for is_known_issue in (False, True):
            for outcome in ("<skipped/>", "<failure/>", "<error/>"):
                self.assertEqual(len(_count(outcome, is_known_issue).failures), 1, outcome)

    def test_shards_hold_each_test_once(self) -> None:
        tests = [Test(f"T#{number}", "") for number in range(7)]
        for total_s, shards in ((0, 1), (25, 3), (1000, 7)):
            dealt = deal(tests, total_s, shard_s=10)
            self.assertEqual(len(dealt), shards)
            self.assertCountEqual([test for shard in dealt for test in shard], tests)


class OtherRunnersTest(unittest.TestCase):
    def test_unittest(self) -> None:
        source = """
import unittest
class T(unittest.TestCase):
    def test_passes(self): pass
    def test_fails(self): self.fail()
    def test_skips(self): self.skipTest("")
    @unittest.expectedFailure
    def test_may_fail_anywhere(self): self.fail()
unittest.main()
"""
        tally = count_unittest(_output(sys.executable, "-c", source))

        kinds = ("failures", "skipped", "expected failures")
        self.assertEqual(tally, Tally(1, 0, [f"{kind} (1 of 1)" for kind in kinds]))

    def test_node(self) -> None:
        source = """
const { test } = require("node:test");
test("passes", () => {});
test("fails", () => { throw new Error(); });
test.skip("skips", () => {});
"""
        tally = count_node(_output("node", "--test-reporter=tap", "-e", source))

        self.assertEqual(tally, Tally(1, 0, ["fail (1 of 1)", "skipped (1 of 1)"]))

    def test_a_planted_bug_that_survives_fails(self) -> None:
        self.assertEqual(count_planted("1 of 3 bugs survived"), Tally(2, 0, ["survived (1 of 1)"]))

    def test_running_nothing_fails(self) -> None:
        for count in (count_unittest, count_node, count_planted):
            self.assertTrue(count("").failures)
        self.assertTrue(count_unittest("Ran 0 tests in 0.000s\n\nOK").failures)


def _count(outcome: str, is_known_issue: bool) -> Tally:
    case = ElementTree.fromstring(f'<testcase classname="T" name="t(int)[1]">{outcome}</testcase>')
    return count_java([case], [Test("T#t", "", is_known_issue)])


def _output(*command: str) -> str:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return done.stdout + done.stderr
