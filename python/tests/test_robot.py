"""The example robot, after long losses of Wi-Fi, a restore of the cluster, and its own crashes."""

import contextlib
import io
import runpy
import tempfile
import unittest.mock
from pathlib import Path

import viewq
from scripted import CLAIM, LOST, OPENED, ScriptedTest, Step, refusal

ROBOT = Path(__file__).resolve().parents[2] / "examples/robot.py"
SUPERSEDED = refusal(410, "session_superseded")


class RobotTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        scratch = self.enterContext(tempfile.TemporaryDirectory())
        self.enterContext(unittest.mock.patch("tempfile.tempdir", scratch))

    def run_robot(self, until: str = "session_superseded") -> str:
        robot = runpy.run_path(str(ROBOT))["Robot"](self.zone, "倉" * 66)
        with contextlib.redirect_stdout(io.StringIO()) as said:
            self.assertRaisesRegex(viewq.ViewqError, f"^{until}", robot.work)
        return said.getvalue()

    def test_it_goes_on_from_what_it_holds_until_another_takes_its_name(self) -> None:
        holding = Step(body={"worker": "w", "held": [CLAIM]})
        too_late = refusal(410, "operation_expired")
        seen = self.play(
            OPENED,
            *(LOST, too_late, holding),  # The claim was applied long ago.
            *(too_late, Step(), Step(), Step()),  # It is resolved, and the lease is extended.
            *(LOST, refusal(410, "session_expired"), OPENED, holding),  # The completion is lost.
            Step(),
            SUPERSEDED,
        )

        self.assertEqual(self.run_robot(), "picking 'a': 0\ncompleted 'a'\n")
        self.assertEqual([sent.verb for sent in seen[-4:]], ["sessions", "w", "complete", "claim"])

    def test_it_picks_once_though_a_restore_changes_the_token(self) -> None:
        restored = Step(body={"worker": "w", "held": [CLAIM | {"token": 6}]})
        seen = self.play(
            *(OPENED, Step(body={"tasks": [CLAIM]}), Step(), Step(), Step()),
            *(refusal(410, "session_expired"), OPENED, restored, Step(), SUPERSEDED),
        )

        self.assertEqual(self.run_robot(), "picking 'a': 0\ncompleted 'a'\n")
        self.assertEqual((seen[-2].verb, seen[-2].body["token"]), ("complete", 6))

    def test_it_picks_a_later_task_with_the_same_id(self) -> None:
        picks = Step(), Step(), Step()
        claimed, again = (Step(body={"tasks": [CLAIM | {"token": token}]}) for token in (5, 6))
        self.play(OPENED, claimed, *picks, again, *picks, Step(), SUPERSEDED)

        self.assertEqual(self.run_robot(), "picking 'a': 0\ncompleted 'a'\n" * 2)

    def test_it_gives_back_a_task_that_keeps_crashing_it(self) -> None:
        rebooted = Step(body={"session": "s", "worker": "w", "held": [CLAIM]})
        for _ in range(3):
            self.play(rebooted, refusal(400, "crash"))
            self.assertEqual(self.run_robot(until="crash"), "picking 'a': 0\n")
        seen = self.play(rebooted, Step(), SUPERSEDED)

        self.assertEqual(self.run_robot(), "gave up 'a'\n")
        self.assertEqual([sent.verb for sent in seen], ["sessions", "requeue", "claim"])
