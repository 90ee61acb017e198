"""The judges of a run on many machines can fail: that of takeovers, and that of a lost site."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from cluster import ROOT
from lost_site import Loss, judge

FOUNDED = [("n1", "founded")]


def replicas(history: list[tuple[str, str]]) -> str:
    views = [
        {"id": number, "sequencer": sequencer, "cause": cause}
        for number, (sequencer, cause) in enumerate(history, 1)
    ]
    common = {"group": 7, "view": len(views), "views": views}
    return "\n".join(json.dumps({"host": f"h{n}", "node": f"n{n}", **common}) for n in (1, 2, 3))


def complaint(after: str, *sides: str, lost: str = "") -> str:
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "before").write_text(replicas(FOUNDED))
        Path(directory, "after").write_text(after)
        command = [str(ROOT / "scripts" / "machines"), "judge", "before", "after", *sides]
        env = {**os.environ, "LOST": lost}
        judged = subprocess.run(command, cwd=directory, env=env, capture_output=True, text=True)
    assert judged.returncode == bool(judged.stderr), judged
    return judged.stderr


class JudgeTest(unittest.TestCase):
    def test_only_a_side_that_cuts_the_sequencer_off_excuses_a_takeover(self) -> None:
        after = replicas([*FOUNDED, ("n2", "failover")])
        self.assertEqual(complaint(after, "h1,h9"), "")
        for side in ("h9", "h3", "h1,h2,h3"):
            self.assertIn("group 7 from h1", complaint(after, side))

    def test_a_spared_group_may_be_handed_over_but_may_lose_no_member(self) -> None:
        self.assertEqual(complaint(replicas([*FOUNDED, ("n1", "wished"), ("n2", "handover")])), "")
        self.assertIn("Disturbed: [7]", complaint(replicas([*FOUNDED, ("n1", "removed")])))

    def test_a_group_that_no_node_reports_does_not_pass(self) -> None:
        self.assertIn("Without a whole history: [7]", complaint(""))
        self.assertIn("Without a whole history: [7]", complaint("", lost="h1,h2"))
        self.assertEqual(complaint("", lost="h1,h2,h3"), "")


class LostSiteTest(unittest.TestCase):
    def test_only_the_last_two_seconds_may_be_missing_and_only_two_minutes_unreadable(self) -> None:
        def passes(kept: str, read_at: float = 60) -> bool:
            return judge([Loss({"a": 1, "b": 3, "c": 4, "d": 5}, set(kept), read_at)])[1]

        self.assertTrue(passes("a"))
        self.assertFalse(passes(""))
        self.assertFalse(passes("ad"))
        self.assertFalse(passes("abcd", read_at=126))
