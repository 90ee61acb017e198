"""The example robot, after losses of Wi-Fi that outlast the retry window and its session."""

import contextlib
import io
import runpy
from pathlib import Path

import viewq
from scripted import CLAIM, LOST, OPENED, ScriptedTest, Step, refusal

ROBOT = Path(__file__).resolve().parents[2] / "examples/robot.py"


class RobotTest(ScriptedTest):
    def test_it_goes_on_from_what_it_holds_until_another_takes_its_name(self) -> None:
        holding = Step(body={"worker": "w", "held": [CLAIM]})
        too_late = refusal(410, "operation_expired")
        seen = self.play(
            OPENED,
            *(LOST, too_late, holding),  # The claim was applied long ago.
            *(too_late, Step(), Step(), Step()),  # It is resolved, and the lease is extended.
            *(LOST, refusal(410, "session_expired"), OPENED, holding),  # The completion is lost.
            Step(),
            refusal(410, "session_superseded"),
        )
        robot = runpy.run_path(str(ROBOT))["Robot"](self.zone, "w")

        with contextlib.redirect_stdout(io.StringIO()) as said:
            self.assertRaisesRegex(viewq.SessionEndedError, "session_superseded", robot.work)

        self.assertEqual(said.getvalue(), "picking 'a': 0\ncompleted 'a'\n")
        self.assertEqual([sent.verb for sent in seen[-4:]], ["sessions", "w", "complete", "claim"])
