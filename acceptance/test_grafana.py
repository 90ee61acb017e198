"""Runs the Grafana dashboard's queries on a real Prometheus that scrapes a real node."""

import functools
import json
import re
import subprocess
import unittest
from urllib.error import HTTPError, URLError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

import viewq
from cluster import ROOT, Cluster, eventually, free_ports

VARIABLES = {"$job": "viewq", "$zone": ".*", "$__rate_interval": "1m"}


class GrafanaTest(unittest.TestCase):
    def test_every_panel_has_data(self) -> None:
        cluster = self.enterContext(Cluster(1))
        session = self.enterContext(viewq.Client(cluster.nodes)).zone("wh07").open_session()
        address = self.start_prometheus(cluster)

        def has_data(query: str) -> bool:
            session.enqueue("pick", viewq.NewTask(0))
            session.claim("pick")
            url = f"http://{address}/api/v1/query?{urlencode({'query': query})}"
            try:
                with build_opener(ProxyHandler({})).open(url) as answer:
                    return bool(json.load(answer)["data"]["result"])
            except URLError as error:
                self.assertFalse(isinstance(error, HTTPError) and error.code != 503, query)
                return False

        for panel in json.loads((ROOT / "monitoring/grafana.json").read_text())["panels"]:
            for target in panel["targets"]:
                query = re.sub(r"\$\w+", lambda name: VARIABLES[name[0]], target["expr"])
                eventually(functools.partial(has_data, query))

    def start_prometheus(self, cluster: Cluster) -> str:
        job = {"job_name": "viewq", "static_configs": [{"targets": [cluster.nodes]}]}
        settings = {"global": {"scrape_interval": "2s"}, "scrape_configs": [job]}
        (cluster.directory / "prometheus.yml").write_text(json.dumps(settings))
        address = f"127.0.0.1:{free_ports(1)}"
        command = [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=samples",
            f"--web.listen-address={address}",
        ]
        process = subprocess.Popen(command, cwd=cluster.directory, stderr=subprocess.DEVNULL)
        self.addCleanup(self.enterContext(process).kill)
        return address
