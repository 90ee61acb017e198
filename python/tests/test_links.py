"""Large transfers on slow links, and connections that outlive their use."""

import contextlib
import shutil
import socket
import ssl
import struct
import subprocess
import tempfile
import threading
import time
import unittest.mock
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import viewq
from scripted import CLAIM, Handler, ScriptedTest, Step, eventually, refusal
from viewq.progress import Progress
from viewq.sockets import prepare

MEGABYTE = [viewq.NewTask("x" * 100_000)] * 10


def relay_slowly(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError), sink:
        while block := source.recv(1_500):
            sink.sendall(block)
            time.sleep(len(block) / 15_000)


class LinksTest(ScriptedTest):
    def session_through(self, read: Callable[[Handler, int], bytes]) -> viewq.Session:
        """Its nodes read large bodies in that way."""

        class Link(Handler):
            def read_body(self) -> bytes:
                length = int(self.headers["Content-Length"])
                return read(self, length) if length > 1_000 else super().read_body()

        return self.session_at(*[f"127.0.0.1:{self.start(handler=Link)}" for _ in range(3)])

    def test_an_upload_is_not_hedged_while_it_moves(self) -> None:
        uploads = []

        def trickle(handler: Handler, length: int) -> bytes:
            uploads.append(length)
            body = b""
            while block := handler.rfile.read(min(20_000, length - len(body))):
                body += block
                time.sleep(0.04)
            return body

        session = self.session_through(trickle)
        self.play(Step(body={"tasks": []}))

        session.enqueue("q", *MEGABYTE)
        self.assertEqual(len(uploads), 1)

    def test_a_download_is_not_hedged_while_it_moves(self) -> None:
        claimed = {"tasks": [CLAIM | {"payload": "x" * 200_000}]}
        seen = self.play(Step(body=claimed, delay_s=1.5, blocks=30))

        self.assertEqual(len(self.session.claim("q")), 1)
        self.assertEqual(len(seen), 1)

    def test_one_that_has_been_long_under_way_may_stand_still_for_longer(self) -> None:
        with unittest.mock.patch("viewq.clock.now", return_value=100) as now:
            progress = Progress()
            now.return_value = 150  # A claim's wait is no part of its transfer.
            progress.note(1, is_more_due=True)
            first_s = progress.patience_s()
            for _ in range(5):
                now.return_value += 1
                progress.note(1, is_more_due=True)

            self.assertEqual((first_s, progress.patience_s()), (2, 7))

    @unittest.skipUnless(shutil.which("openssl"), "It makes the certificate.")
    def test_nor_while_a_tls_record_moves(self) -> None:
        pem = f"{self.enterContext(tempfile.TemporaryDirectory())}/node.pem"
        make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext"
        names = ["subjectAltName=IP:127.0.0.1", "-keyout", pem, "-out", pem]
        subprocess.run([*make.split(), *names], check=True, capture_output=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(pem)

        class Secured(Handler):
            def setup(self) -> None:
                near, far = socket.socketpair()
                for ends in ((self.request, far), (far, self.request)):
                    threading.Thread(target=relay_slowly, args=ends, daemon=True).start()
                outer, self.request = self.request, context.wrap_socket(near, server_side=True)
                super().setup()
                self.connection = outer  # It has the address.

            def finish(self) -> None:
                super().finish()
                self.request.close()

        nodes = ",".join(f"127.0.0.1:{self.start(handler=Secured)}" for _ in range(2))
        client = self.enterContext(viewq.Client(nodes, ca=pem, discover=False, timeout_s=30))
        session = client.zone("z").open_session("w")
        seen = self.play(Step(body={"tasks": [CLAIM | {"payload": "x" * 33_000}]}))

        session.claim("q")
        self.assertEqual(len(seen), 1)

    def test_an_upload_that_stalls_goes_to_another_node(self) -> None:
        stalls = iter([True])

        def stall_once(handler: Handler, length: int) -> bytes:
            if next(stalls, False):
                self.script.over.wait()
                raise ConnectionAbortedError
            return handler.rfile.read(length)

        session = self.session_through(stall_once)
        self.play(Step(body={"tasks": []}))
        self.assertEqual(session.enqueue("q", *MEGABYTE), [])

    def test_an_oversized_batch_is_not_sent(self) -> None:
        seen = self.play(Step())
        with self.assertRaisesRegex(viewq.ViewqError, "^too_large"):
            self.session.enqueue("q", *MEGABYTE * 5)
        self.assertEqual(seen, [])

    def assert_refused_midway(self, status: int, code: str) -> None:
        def refuse(handler: Handler, _: int) -> bytes:
            handler.rfile.read(100_000)
            handler.answer(refusal(status, code), "")
            raise ConnectionAbortedError

        with self.assertRaisesRegex(viewq.ViewqError, f"^{code}"):
            self.session_through(refuse).enqueue("q", *MEGABYTE * 4)

    def test_a_refusal_is_read_though_the_upload_was_cut_off(self) -> None:
        self.assert_refused_midway(413, "too_large")

    def test_a_link_that_is_too_slow_for_the_batch_is_reported(self) -> None:
        self.assert_refused_midway(408, "request_timeout")

    def test_a_connection_is_probed_and_closes_with_a_reset_only_while_it_is_busy(self) -> None:
        def options() -> tuple[int, int]:
            linger = struct.unpack(
                "ii", sockets[0].getsockopt(socket.SOL_SOCKET, socket.SO_LINGER, 8)
            )
            return sockets[0].getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE), linger[0]

        def note(made: socket.socket) -> None:
            sockets.append(made)
            prepare(made)

        sockets: list[socket.socket] = []
        self.enterContext(unittest.mock.patch("viewq.sockets.prepare", note))
        self.enterContext(unittest.mock.patch("viewq.nodes.MIN_HEDGE_S", 2))
        session = self.session_at(self.nodes[0])
        seen = self.play(Step(body={"tasks": []}, until_copies=2))
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(session.claim, "q", wait_ms=30_000)
            eventually(lambda: seen)
            busy = options()
            seen.append(seen[0])  # Lets the answer go.
            waiting.result()

        self.assertEqual((busy, options()), ((1, 1), (0, 0)))
        self.assertLess(sockets[0].getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE), 5)
