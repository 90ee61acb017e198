"""A node whose directory is a mounted secret keeps all that it writes under `--state`."""

import shutil
import unittest
from pathlib import Path

from cluster import Cluster, eventually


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
