"""The cache with which nodes start sooner: a node makes it by itself, and needs none."""

import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from cluster import ROOT, eventually, viewq


class NodeCacheTest(unittest.TestCase):
    def setUp(self) -> None:
        """Makes an installation of its own, since other tests' nodes would take up the cache."""
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="viewq's cache ")))
        viewq("init", self.scratch / "site", "--nodes", "127.0.0.1:17400", "--groups", "2")
        shutil.copytree(ROOT / "dist/bin", self.scratch / "bin")
        shutil.copytree(ROOT / "scripts", self.scratch / "libexec")
        self.lib = Path(shutil.copytree(ROOT / "cli/target/lib", self.scratch / "lib"))
        self.log = self.scratch / "log"
        # At the lowest priority, a warm-up would get no turn beside the other tests.
        (nice := self.scratch / "bin/nice").write_text('#!/bin/sh\nshift 2; exec "$@"\n')
        nice.chmod(0o755)

    def start(self, until: str = " view ", *wrapper: str, **settings: str) -> bool:
        """Runs a node until its log has those words, and returns whether it has used a cache."""
        command = [*wrapper, f"{self.scratch}/bin/viewq", "node", f"{self.scratch}/site/n1"]
        own = {"VIEWQ_JAVA_OPTS": "-Xmx256m", "CACHE_DIRECTORY": str(self.scratch / "spare")}
        own["PATH"] = f"{self.scratch}/bin:{os.environ['PATH']}"
        ends = until, "warm-up failed"
        with (
            self.log.open("w") as log,
            subprocess.Popen(command, env=os.environ | own | settings, stderr=log) as node,
        ):
            try:
                eventually(lambda: any(it in self.log.read_text() for it in ends) or node.poll())
                self.assertIn(until, self.log.read_text())
                self.assertIsNone(node.poll())
                return ".aot" in Path(f"/proc/{node.pid}/maps").read_text()
            finally:
                node.kill()

    def test_a_node_makes_one_and_takes_it_only_while_it_is_whole_and_current(self) -> None:
        self.assertFalse(self.start("from its next start", VIEWQ_WARM_UP_AFTER="0"))
        [made] = self.lib.glob("*.aot")
        self.assertTrue(self.start())
        self.assertNotIn("[aot", self.log.read_text())
        self.assertFalse(self.start(VIEWQ_JAVA_OPTS="-Xmx256m -XX:+UseG1GC"))

        (self.scratch / "spare").mkdir()
        cache = made.rename(self.scratch / "spare" / made.name)
        self.assertTrue(self.start())

        whole = cache.read_bytes()
        half = len(whole) // 2
        cache.write_bytes(whole[:half] + bytes(4096 * [0xFF]) + whole[half + 4096 :])
        self.assertFalse(self.start())

        cache.write_bytes(whole)
        os.utime(next(self.lib.glob("viewq-node-*.jar")), (0, 0))
        self.assertFalse(self.start())

    def test_a_node_that_can_write_none_goes_on(self) -> None:
        read_only = 'mount --bind -o ro "$0" "$0" && exec "$@"'
        wrapper = "unshare", "--map-root-user", "--mount", "sh", "-c", read_only, str(self.lib)
        spare = str(self.lib / "spare")

        self.start("cannot write to", *wrapper, VIEWQ_WARM_UP_AFTER="0", CACHE_DIRECTORY=spare)

    def test_none_is_made_unasked_on_a_nearly_full_disk(self) -> None:
        script = """mount -t tmpfs -o size=$0 none "$1" && source "$2/launch.sh"
            given=() tuning=(); has_one_core() { false; }; use_node_cache jdk "$1"
            echo "${tuning[@]}" """
        for size, options in ("1000m", ""), ("1100m", "-Dviewq.warmUpSeconds=5"):
            command = ["unshare", "--map-root-user", "--mount", "bash", "-c", script, size]
            said = subprocess.check_output(
                [*command, self.lib, ROOT / "scripts"],
                env=os.environ | {"VIEWQ_WARM_UP_AFTER": "5"},
                text=True,
            )
            self.assertEqual(said.strip(), options)
