"""The client trusts what the nodes and the Java client do, under every version of Python."""

import multiprocessing
import shutil
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import cast
from unittest import mock

import viewq
from scripted import Handler, Script, ScriptedTest, Seen, Step, refusal, serve
from viewq import background

NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


@unittest.skipUnless(shutil.which("openssl"), "It makes the certificates.")
class AuthoritiesTest(ScriptedTest):
    """As in many home-made ones, no certificate has a key usage."""

    def setUp(self) -> None:
        super().setUp()
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ("root", "stranger"):
            self.openssl(f"req -x509 {NEW_KEY} -keyout {name}.key -out {name}.pem -subj /CN={name}")
        self.issue("site", "root", "basicConstraints=CA:TRUE")
        self.issue("node", "site", "subjectAltName=IP:127.0.0.1")
        chain = self.folder / "chain.pem"
        chain.write_text("".join(self.pem(name).read_text() for name in ("node", "site")))
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(chain, self.folder / "node.key")

        class Secured(Handler):
            def setup(self) -> None:
                self.request = tls.wrap_socket(self.request, True, do_handshake_on_connect=False)
                super().setup()

            def finish(self) -> None:
                super().finish()
                self.request.close()

        self.handler = Secured
        self.port = self.start(handler=Secured)

    def start_in_another_process(self) -> int:
        """A node's own threads would be inside OpenSSL at a fork, where nothing guards them."""

        def run() -> None:
            ports.put(serve(Script(), handler=self.handler).server_port)
            threading.Event().wait()

        processes = multiprocessing.get_context("fork")
        ports: multiprocessing.SimpleQueue[int] = processes.SimpleQueue()
        node = processes.Process(target=run)
        node.start()
        self.addCleanup(node.kill)
        return ports.get()

    def openssl(self, words: str) -> None:
        subprocess.run(
            ["openssl", *words.split()], cwd=self.folder, check=True, capture_output=True
        )

    def issue(self, name: str, issuer: str, extension: str) -> None:
        (self.folder / "ext").write_text(extension)
        self.openssl(f"req {NEW_KEY} -keyout {name}.key -out csr -subj /CN={name}")
        signer = f"-CA {issuer}.pem -CAkey {issuer}.key -CAcreateserial"
        self.openssl(f"x509 -req -in csr {signer} -extfile ext -out {name}.pem")

    def pem(self, name: str) -> Path:
        return self.folder / f"{name}.pem"

    def test_a_root_or_an_intermediate_authority_will_do(self) -> None:
        for name in ("root", "site"):
            with self.subTest(name):
                session = self.session_at(f"127.0.0.1:{self.port}", ca=self.pem(name))
                self.assertEqual(session.id, "s")

    def test_another_authority_or_another_name_will_not(self) -> None:
        for host, name in (("127.0.0.1", "stranger"), ("localhost", "root")):
            with self.subTest(host), self.assertRaisesRegex(viewq.AccessError, "verify failed"):
                self.session_at(f"{host}:{self.port}", ca=self.pem(name))

    def test_a_new_connection_resumes_the_last_ones_session(self) -> None:
        self.enterContext(mock.patch("viewq.nodes.MIN_HEDGE_S", 30))
        self.enterContext(mock.patch("viewq.nodes.MAX_HEDGE_S", 30))
        client = viewq.Client(f"127.0.0.1:{self.port}", ca=self.pem("root"), discover=False)
        self.play(Step(body={"queues": []}))
        self.enterContext(client).zone("z").queues()
        for _ in range(2):
            [idle] = client._transport._nodes._idle.get()
            idle.close()
            client.zone("z").queues()

            self.assertTrue(cast(ssl.SSLSocket, idle.sock).session_reused)

    def test_a_fork_waits_until_no_thread_is_inside_openssl(self) -> None:
        def holding_a_lock(name: str) -> Callable[..., object]:
            """As OpenSSL does, for longer."""
            plain = getattr(ssl.SSLSocket, name)

            def call(*arguments: object) -> object:
                with lock:
                    is_inside.set()
                    time.sleep(0.2)
                    return plain(*arguments)

            return call

        def open_session() -> viewq.Session:
            return self.session_at(f"127.0.0.1:{port}", ca=trust, timeout_s=10)

        lock, is_inside = threading.Lock(), threading.Event()
        port = self.start_in_another_process()
        trust = ssl.create_default_context(cafile=self.pem("root"))
        trust.verify_flags = ssl.VERIFY_DEFAULT
        for name in "do_handshake", "send", "read":
            trust.sslsocket_class = type("Slow", (ssl.SSLSocket,), {name: holding_a_lock(name)})
            is_inside.clear()
            with self.subTest(name):
                parent = background.future_of(open_session)
                self.assertTrue(is_inside.wait(20))
                self.in_child(open_session)
                parent.result()

    def test_and_until_openssl_has_freed_the_state_of_a_thread_that_ends(self) -> None:
        class State:
            def __del__(self) -> None:
                with lock:
                    is_inside.set()
                    time.sleep(0.2)

        lock, is_inside, local = threading.Lock(), threading.Event(), threading.local()
        background.start(lambda: setattr(local, "state", State()))
        self.assertTrue(is_inside.wait(20))

        self.in_child(lambda: self.assertFalse(lock.locked()))

    def test_but_not_for_a_node_that_is_silent_in_its_handshake(self) -> None:
        silent = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.enterContext(mock.patch("viewq.attempt._CONNECT_S", 600))
        client = viewq.Client(f"127.0.0.1:{silent.getsockname()[1]}", ca=self.pem("root"))
        background.future_of(self.enterContext(client).zone("z").queues)
        self.enterContext(silent.accept()[0]).recv(1)

        background.future_of(lambda: self.in_child(lambda: None)).result(timeout=60)

    def test_a_token_function_may_fail_for_a_while_just_as_its_former_token_expires(self) -> None:
        def read() -> str:
            if len(seen) in failing:
                raise FileNotFoundError
            return "successor" if seen else "former"

        seen: list[Seen] = []
        failing = range(0)
        session = self.session_at(f"127.0.0.1:{self.port}", ca=self.pem("root"), token=read)
        expired = refusal(401, "unauthenticated")
        with self.assertLogs("viewq"):
            seen, failing = self.play(expired, expired, expired, Step()), range(3)
            session.cancel("a")

            seen, failing = self.play(expired), range(10**6)
            with mock.patch("viewq.credentials._TOKEN_PATIENCE_S", 0.3):
                self.assertRaises(viewq.AccessError, session.cancel, "b")
