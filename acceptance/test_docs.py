"""Runs the examples that the manual prints, with only their addresses changed."""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from cluster import PATIENCE_S, ROOT, Cluster, java, viewq
from pages import examples

DOCS = ROOT / "docs"
END_OF_OUTPUT = "--- next command ---\n"
JAVA_IMPORTS = "io.viewq.client io.viewq.protocol.wire java.time java.util"


class DocsTest(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster(3))

    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.scratch / "viewq").symlink_to(ROOT / "viewq")

    def run_here(self, *command: str | Path) -> str:
        added = {"VIEWQ_NODES": self.cluster.nodes, "PATH": f"{ROOT}:{os.environ['PATH']}"}
        ran = subprocess.run(
            command,
            cwd=self.scratch,
            env=os.environ | added,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
        )
        self.assertEqual(ran.returncode, 0, ran.stdout + ran.stderr)
        return ran.stdout

    def run_shell(self, script: str) -> str:
        return self.run_here("bash", "-euo", "pipefail", "-c", script)

    def examples(self, page: Path, language: str) -> list[str]:
        """Puts this cluster's addresses in place of those of `viewq up`."""
        addresses = self.cluster.addresses
        found = [
            re.sub(r"127\.0\.0\.1:74(\d)0", lambda at: addresses[f"n{int(at[1]) + 1}"], example)
            for example in examples(page, language)
        ]
        self.assertTrue(found, f"{page} has no {language} examples")
        return found

    def replay(self, transcript: str) -> None:
        """Runs the commands after `$` and `>` in one shell, and compares what each prints."""
        steps = re.findall(r"^\$ (.*\n(?:> .*\n)*)((?:(?!\$ ).*\n)*)", transcript, re.MULTILINE)
        commands = [command.replace("\n> ", "\n") for command, _ in steps]
        script = "".join(f"{command}printf -- '{END_OF_OUTPUT}'\n" for command in commands)
        outputs = self.run_shell("exec 2>&1\n" + script).split(END_OF_OUTPUT)[:-1]
        for (command, printed), output in zip(steps, outputs, strict=True):
            self.assertRegex(output, rf"\A{re.escape(printed).replace('…', '.+')}\Z", command)

    def test_the_curl_walkthrough(self) -> None:
        self.replay("".join(self.examples(DOCS / "guide/curl.md", "console")))

    def test_a_wrong_transcript_is_noticed(self) -> None:
        with self.assertRaises(AssertionError):
            self.replay("$ echo 1\n2\n")

    def test_the_readme_commands(self) -> None:
        """The reader is to copy TOKEN from what the claim printed."""
        (script,) = [s for s in self.examples(ROOT / "README.md", "sh") if "viewq claim" in s]
        before, completion, after = re.split(r"(.*TOKEN.*)", script)
        token = self.run_shell(before).splitlines()[-1].split()[1]
        self.assertIn("completed", self.run_shell(completion.replace("TOKEN", token) + after))

    def test_the_command_line_page(self) -> None:
        """A claim's token differs from run to run."""
        transcript = examples(DOCS / "reference/cli.md", "console")[0].replace("wh07", "cli")
        before, completion, after = re.split(r"(\$ viewq complete .* )\d+", transcript)
        self.replay(re.sub(r"(?m)^(order-1  )\d+ +", r"\1…", before))
        held = json.loads(self.run_shell("viewq worker cli robot-12 --json"))["held"]
        self.replay(f"{completion}{held[0]['token']}{after}")

    def test_the_locks_page(self) -> None:
        self.replay(self.examples(DOCS / "guide/locks.md", "console")[0])

    def test_robots_share_aisles_and_never_a_pallet(self) -> None:
        self.assertRegex(
            self.run_here(sys.executable, ROOT / "examples/aisles.py", "aisles"),
            r"^240 picks. Most robots in an aisle: [23]. At a pallet: 1.",
        )

    def test_the_import_page(self) -> None:
        """Its zones get other names of the same length, so that the table keeps its widths."""
        transcript = self.examples(DOCS / "operating/import.md", "console")[0].replace("wh0", "im0")
        (self.scratch / "orders.csv").write_text(transcript.split("$ ")[1].partition("\n")[2])
        self.replay(transcript)

    def recipe(self, heading: str) -> str:
        """The commands of one section, in order."""
        section = (DOCS / "guide/recipes.md").read_text().split(f"## {heading}\n")[1]
        (self.scratch / "recipe.md").write_text(section.split("\n## ")[0])
        return "".join(self.examples(self.scratch / "recipe.md", "sh"))

    def states(self, *tasks: str) -> list[str]:
        return [self.cluster.get(f"/v1/zones/wh03/tasks/{task}")["state"] for task in tasks]

    def test_after_a_short_pick_the_pack_waits_for_the_rest(self) -> None:
        self.run_shell(self.recipe("A short pick"))
        self.assertEqual(
            self.states("o9-pick", "o9-rest", "o9-pack", "o9-ship"),
            ["completed", "ready", "blocked", "blocked"],
        )
        self.finish("pick", "o9-rest")
        self.assertEqual(self.states("o9-pack", "o9-ship"), ["ready", "blocked"])

    def test_recurring_work_is_enqueued_once_a_round(self) -> None:
        """The date is fixed, since midnight may come between the two runs."""
        self.run_shell("date() { echo 2030-01-31; }\n" + self.recipe("Recurring work") * 2)
        self.assertEqual(self.cluster.get("/v1/zones/wh03/queues/count")["ready"], 1)
        self.finish("sweep", "sweep-1")
        self.assertEqual(self.states("sweep-2"), ["delayed"])

    def finish(self, queue: str, task: str) -> None:
        (claim,) = json.loads(self.run_shell(f"viewq claim wh03 {queue} --json"))["tasks"]
        self.run_shell(f"viewq complete wh03 {task} {claim['token']}")

    def test_a_nightly_backup_replaces_old_ones(self) -> None:
        (self.scratch / "site").mkdir()
        shutil.copy(self.cluster.directory / "client.toml", self.scratch / "site")
        old = self.scratch / "backups/old"
        old.mkdir(parents=True)
        os.utime(old, (0, 0))
        self.run_shell(self.recipe("Nightly backups").replace("/srv/viewq", "."))
        (backup,) = old.parent.iterdir()
        viewq("backup", "--check", backup)

    def test_the_retry_recipe(self) -> None:
        (recipe,) = self.examples(DOCS / "api.md", "python")
        self.addCleanup(self.cluster.mend)
        self.cluster.silence("n1")
        self.assertRegex(self.run_here(sys.executable, "-c", recipe), r"^\(200, .*'robot-12'")

    def test_the_recipe_gives_a_rebooted_device_a_new_session(self) -> None:
        (recipe,) = self.examples(DOCS / "api.md", "python")
        boots = [self.run_here(sys.executable, "-c", recipe) for _ in range(2)]
        self.assertEqual(len({re.findall(r"'session': '(.*?)'", boot)[0] for boot in boots}), 2)

    def test_the_recipe_takes_no_refusal_for_the_fate_of_a_lost_copy(self) -> None:
        (recipe,) = self.examples(DOCS / "api.md", "python")
        self.addCleanup(self.cluster.mend)
        self.cluster.silence("n1")
        nodes = list(self.cluster.addresses.values())
        refused = f'print(write({nodes}, "/v1/zones/z/cancel", "s:1", {{}})[0])'
        self.assertRegex(self.run_here(sys.executable, "-c", recipe + refused), r"\n504\n$")

    def test_the_python_client_page(self) -> None:
        program = "\n".join(self.examples(DOCS / "python-client.md", "python"))
        program = program.replace("wh07-freezer", "a zone that the Java page does not use")
        self.assertEqual(self.run_here(sys.executable, "-c", program), "picking A-17\n")

    def test_the_workers_page(self) -> None:
        (program,) = self.examples(DOCS / "guide/workers.md", "python")
        self.assertEqual(self.run_here(sys.executable, "-c", program), "driving to A-17\n")

    def test_the_java_client_page(self) -> None:
        self.make_authority()
        fragments = self.examples(DOCS / "java-client.md", "java")
        imports = "".join(f"import {package}.*;\n" for package in JAVA_IMPORTS.split())
        runs = "".join(
            f"new DocsFixture() {{ void example() throws Exception {{\n{fragment}}} }}.check();\n"
            for fragment in fragments
        )
        shutil.copy(ROOT / "acceptance/DocsFixture.java", self.scratch)
        (self.scratch / "Page.java").write_text(f"{imports}void main() throws Exception {{{runs}}}")
        self.assertEqual(self.run_here(*java("Page.java")), "ran\n" * len(fragments))

    def test_the_prometheus_configuration(self) -> None:
        self.make_authority()
        (configuration,) = self.examples(DOCS / "operating/monitoring.md", "yaml")
        (self.scratch / "prometheus.yml").write_text(configuration)
        (self.scratch / "prometheus.token").touch()
        shutil.copy(ROOT / "monitoring/alerts.yml", self.scratch)
        self.assertIn("rules found", self.run_here("promtool", "check", "config", "prometheus.yml"))

    def test_the_security_page(self) -> None:
        """Its `init` is left to Cluster, which starts the nodes as well."""
        script = self.examples(DOCS / "operating/security.md", "sh")[0].partition("\n")[2]
        with Cluster(1, "--secure") as site:
            (self.scratch / "site").symlink_to(site.directory)
            local = re.sub(r"10\.0\.0\.\d+:7400", site.nodes, script)
            self.assertNotRegex(local, r"//(?!127\.0\.0\.1:)")
            self.assertIn('"worker":"robot-12"', self.run_shell(local))

    def make_authority(self) -> None:
        viewq("init", self.scratch / "unused", "--nodes", "127.0.0.1:7400", "--secure")
        shutil.copy(self.scratch / "unused/ca.pem", self.scratch)
