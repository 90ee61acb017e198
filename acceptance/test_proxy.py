"""Runs nginx as docs/proxy.md sets it up, with only the addresses changed."""

import contextlib
import http.client
import json
import socket
import subprocess
import unittest
from collections.abc import Iterator
from urllib.parse import quote

import viewq
from cluster import PATIENCE_S, ROOT, Cluster, eventually, free_ports, java
from pages import examples

NAMES = ["PO/2027/0042", "a//b", "../up", "50% off?#", "%2F", "süd 1+1"]
STORES = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]


@contextlib.contextmanager
def nginx(cluster: Cluster) -> Iterator[str]:
    """Yields its address."""
    text, for_tls = examples(ROOT / "docs/proxy.md", "nginx")
    if cluster.ca:
        text = text.replace("http://", "https://").replace("listen", f"{for_tls} listen", 1)
    node, port = int(cluster.addresses["n1"].split(":")[1]), free_ports(2)
    for printed, ours in {7400: node, 7401: node + 1, 8080: port, 8081: port + 1}.items():
        text = text.replace(f":{printed};", f":{ours};")
    stores = "".join(f"{store}_temp_path {store};" for store in STORES)
    file = cluster.directory.parent / "nginx.conf"
    file.write_text(
        "load_module /usr/lib/nginx/modules/ngx_stream_module.so;"
        "daemon off; master_process off; pid nginx.pid; events {}"
        + text.replace("http {", "http { access_log off;" + stores)
    )
    command = ["nginx", "-p", str(file.parent), "-c", str(file), "-e", "stderr"]
    with subprocess.Popen(command) as process:
        try:
            eventually(lambda: process.poll() is not None or is_listening(port))
            assert process.returncode is None, "nginx refused its configuration"
            yield f"127.0.0.1:{port}"
        finally:
            process.kill()


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def get(proxy: str, path: str, token: str = "") -> tuple[int, str]:
    with contextlib.closing(http.client.HTTPConnection(proxy, timeout=PATIENCE_S)) as connection:
        connection.request("GET", "/viewq" + path, headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, response.read().decode()


class ProxyTest(unittest.TestCase):
    proxy: str
    client: viewq.Client

    @classmethod
    def setUpClass(cls) -> None:
        cls.proxy = cls.enterClassContext(nginx(cls.enterClassContext(Cluster(1))))
        client = viewq.Client(cls.proxy, discover=False, timeout_s=PATIENCE_S)
        cls.client = cls.enterClassContext(client)

    def test_any_name_is_found_under_the_prefix_and_by_the_python_client(self) -> None:
        for name in NAMES:
            zone = self.client.zone(name)
            robot = zone.open_session(name)
            robot.enqueue("pick", viewq.NewTask(1, id=name, lock=name))
            robot.claim("pick")

            self.assertEqual(zone.task(name).lock, name)
            escaped = quote(name, safe="")
            for kind in ("tasks", "locks", "workers"):
                status, body = get(self.proxy, f"/v1/zones/{escaped}/{kind}/{escaped}")
                self.assertEqual(status, 200, f"{kind} {name}: {body}")
                self.assertIn(json.dumps(name, ensure_ascii=False), body)

    def test_a_batch_may_be_as_large_as_a_node_takes(self) -> None:
        zone = self.client.zone("large")

        zone.open_session().enqueue("pick", *[viewq.NewTask("x" * 200_000)] * 20)

        self.assertEqual(len(zone.open_session().claim("pick", max=20)), 20)

    def test_the_java_client(self) -> None:
        robot = f"""
            try (var client = io.viewq.client.ViewqClient.connect("{self.proxy}")) {{
              var session = client.zone("java").openSession("robot/arm").run();
              session.enqueue("pick", "17").run();
              IO.print(session.claim("pick").run().getFirst().getPayload().toStringUtf8());
            }}"""
        source = f"void main() {{ {robot} }}"
        command = java("--source", "25", "/dev/stdin")

        said = subprocess.check_output(command, input=source, text=True, timeout=PATIENCE_S)

        self.assertEqual(said, "17")

    def test_a_secure_cluster(self) -> None:
        with Cluster(1, "--secure") as cluster, nginx(cluster) as proxy:
            status, body = get(proxy, "/v1/zones/a%2Fb", cluster.token("admin", "dana"))

        self.assertEqual((status, json.loads(body)["zone"]), (200, "a/b"))
