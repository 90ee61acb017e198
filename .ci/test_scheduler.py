import tempfile
import unittest
from pathlib import Path

import scheduler
from results import Tally
from scheduler import Step


class SchedulerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_a_step_fails_by_its_exit_code_whatever_it_counted(self) -> None:
        step = Step("a", ["false"], self.scratch, count=lambda _: Tally(passed=3))

        self.assertEqual(self.run_all(step), {"a": Tally(3, 0, ["exit code 1"])})

    def test_a_step_waits_for_an_earlier_one_and_runs_though_that_fails(self) -> None:
        first = Step("a", ["sh", "-c", "sleep 1; touch ended; false"], self.scratch)
        second = Step("b", ["test", "-e", "ended"], self.scratch, after=[first])

        self.assertEqual(self.run_all(second, first)["b"], Tally(passed=1))

    def test_steps_that_each_need_all_cores_take_turns(self) -> None:
        alone = ["sh", "-c", "mkdir turn && sleep 1 && rmdir turn"]
        steps = [Step(name, alone, self.scratch, cores=8) for name in "ab"]

        self.assertEqual(self.run_all(*steps), {"a": Tally(passed=1), "b": Tally(passed=1)})

    def test_what_a_step_leaves_running_is_ended(self) -> None:
        leaves = ["sh", "-c", "exec 9>lock; flock 9; sleep 600 &"]
        first = Step("a", leaves, self.scratch)
        second = Step("b", ["flock", "--wait=60", "lock", "true"], self.scratch, after=[first])

        self.assertEqual(self.run_all(first, second)["b"], Tally(passed=1))

    def run_all(self, *steps: Step) -> dict[str, Tally]:
        return {each.step.name: each.tally for each in scheduler.run(steps, 2, self.scratch)}
