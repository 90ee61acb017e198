"""Clients that know their nodes by name, with a name server that the test controls."""

import socket
import ssl
import threading
import unittest.mock
from collections.abc import Callable
from typing import Any

import viewq
from scripted import SILENT, ScriptedTest, refusal
from viewq.addresses import Host

_REAL_LOOK_UP = socket.getaddrinfo


class NamesTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.records = {"a.test": ["127.0.0.1"], "b.test": ["127.0.0.1"]}
        self.answered = threading.Semaphore(0)
        self.hangs = False
        self.hanging = 0
        self.enterContext(unittest.mock.patch("socket.getaddrinfo", self.look_up))
        # Each call then needs a connection, as after a cut of the network.
        self.enterContext(unittest.mock.patch("viewq.nodes._MAX_IDLE_CONNECTIONS", 0))

    def look_up(self, name: str, *rest: Any, **options: Any) -> Any:
        if not name.endswith(".test"):
            return _REAL_LOOK_UP(name, *rest, **options)
        if self.hangs:
            self.hanging += 1
            self.script.over.wait()
        if name not in self.records:
            raise socket.gaierror(socket.EAI_AGAIN, "no answer")
        found = [each for ip in self.records[name] for each in _REAL_LOOK_UP(ip, *rest, **options)]
        self.answered.release()
        return found

    def zone_at(self, *names: str) -> viewq.Zone:
        nodes = [
            node.replace("127.0.0.1", name) for name, node in zip(names, self.nodes, strict=False)
        ]
        return self.enterContext(viewq.Client(nodes, discover=False, timeout_s=10)).zone("z")

    def test_a_name_keeps_its_address_while_the_server_refuses(self) -> None:
        zone = self.zone_at("a.test")
        zone.open_session("w")
        self.records.clear()
        self.assertEqual(zone.open_session("w").id, "s")

    def test_a_name_is_looked_up_while_a_signal_holds_up_the_start_of_a_thread(self) -> None:
        with vars(threading)["_active_limbo_lock"]:
            self.assertEqual(Host("a.test:7400").confirm("", timeout_s=10), "127.0.0.1")

    def test_a_server_that_hangs_is_asked_once_and_not_waited_for(self) -> None:
        zone = self.zone_at("a.test")
        zone.open_session("w")
        self.hangs = True
        for _ in range(3):
            self.assertEqual(zone.open_session("w").id, "s")
        self.assertEqual(self.hanging, 1)

    def test_a_spare_node_is_looked_up_before_it_is_needed(self) -> None:
        self.zone_at("a.test", "b.test").open_session("w")
        self.assertTrue(all(self.answered.acquire(timeout=10) for _ in self.records))

    def test_the_address_that_worked_is_tried_first_from_then_on(self) -> None:
        self.records["a.test"] = ["127.0.0.2", "127.0.0.1"]
        zone = self.zone_at("a.test")
        zone.open_session("w")
        dialled, connect = set(), socket.socket.connect

        def dial(dialling: socket.socket, address: tuple[str, int]) -> None:
            dialled.add(address[0])
            connect(dialling, address)

        with unittest.mock.patch("socket.socket.connect", dial):
            zone.open_session("w")
        self.assertEqual(dialled, {"127.0.0.1"})

    def test_a_silent_or_cut_off_node_does_not_hide_the_others_of_its_name(self) -> None:
        self.records["a.test"] = ["127.0.0.2", "127.0.0.1"]
        self.start("127.0.0.2", self.ports[0])
        for fault in (SILENT, refusal(503, "no_quorum")):
            self.script.fixed["127.0.0.2"] = fault
            with self.subTest(fault):
                self.assertEqual(self.zone_at("a.test").open_session("w").id, "s")

    def zone_with_bad_certificates(self, name: str, is_bad: Callable[[str], bool]) -> viewq.Zone:
        class Secured(socket.socket):
            def do_handshake(self) -> None:
                pass

        def shake_hands(plain: socket.socket, **_: object) -> socket.socket:
            if is_bad(plain.getpeername()[0]):
                raise ssl.SSLCertVerificationError("not valid for that name")
            return Secured(fileno=plain.detach())

        tls = unittest.mock.Mock(ssl.SSLContext, wrap_socket=shake_hands)
        client = viewq.Client(f"{name}:{self.ports[0]}", ca=tls, discover=False, timeout_s=10)
        return self.enterContext(client).zone("z")

    def test_one_bad_certificate_does_not_fail_the_others_of_its_name(self) -> None:
        self.records["a.test"] = ["127.0.0.2", "127.0.0.1"]
        self.start("127.0.0.2", self.ports[0])
        zone = self.zone_with_bad_certificates("a.test", lambda ip: ip == "127.0.0.2")
        self.assertEqual(zone.open_session("w").id, "s")

    def test_one_bad_certificate_does_not_fail_the_others_behind_its_balancer(self) -> None:
        faults = iter([True, True])
        zone = self.zone_with_bad_certificates("127.0.0.1", lambda _: next(faults, False))
        self.assertEqual(zone.open_session("w").id, "s")

    def test_a_wrong_authority_is_reported_though_the_name_has_an_unused_address(self) -> None:
        self.records["a.test"] = ["127.0.0.2", "127.0.0.1"]
        with self.assertRaisesRegex(viewq.AccessError, "Most nodes fail TLS"):
            self.zone_with_bad_certificates("a.test", lambda _: True).queues()
