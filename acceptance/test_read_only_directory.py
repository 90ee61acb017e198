"""A node whose directory is a mounted secret keeps all that it writes under `--state`."""

import shutil
import unittest
from pathlib import Path

from cluster import Cluster, eventually, viewq


def files_in(directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


class ReadOnlyDirectoryTest(unittest.TestCase):
    def test_it_writes_nothing_there_and_still_knows_an_empty_disk(self) -> None:
        cluster = Cluster(1, "--secure")
        home, state = cluster.directory / "n1", cluster.directory.parent / "state"
        cluster.node_options["n1"] = ["--state", state]
        given = files_in(home)

        with cluster:
            records = [state / name for name in ("founded.toml", "synced", "tickets.key")]
            eventually(lambda: all(record.exists() for record in records))
            cluster.cut_power("n1")
            shutil.rmtree(state / "data")
            cluster.start("n1")

            log = cluster.directory / "n1.log"
            eventually(lambda: "has served before, but starts with no data" in log.read_text())
            self.assertEqual(files_in(home), given)

    def test_a_restore_fills_the_place_in_which_the_node_looks(self) -> None:
        with Cluster(1) as old:
            backup = old.directory.parent / "backup"
            viewq("enqueue", "z", "q", "1", "--id", "t", "--cluster", old.directory)
            viewq("backup", backup, "--cluster", old.directory)
            cluster = Cluster(1, "--for-restore")
            home, state = cluster.directory / "n1", cluster.directory.parent / "state"
            given = files_in(home)
            viewq("restore", backup, home, "--state", state)

        cluster.node_options["n1"] = ["--state", state]
        with cluster:
            self.assertEqual(cluster.get("/v1/zones/z/tasks/t")["state"], "ready")
            self.assertEqual(files_in(home), given)
