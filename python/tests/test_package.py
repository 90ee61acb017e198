"""What the package tells an installer."""

import re
import unittest
from pathlib import Path


class PackageTest(unittest.TestCase):
    def test_pythons_that_start_no_thread_once_the_main_one_has_ended_are_ruled_out(self) -> None:
        project = (Path(__file__).parents[1] / "pyproject.toml").read_text()
        (clauses,) = re.findall(r'^requires-python = "(.*)"$', project, re.MULTILINE)
        self.assertLessEqual({"!=3.12.0", "!=3.12.1", "!=3.12.2"}, set(clauses.split(", ")))
