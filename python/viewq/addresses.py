"""Where the nodes' host names lead, so that a name server's outage is not the cluster's."""

import contextlib
import functools
import http.client
import ipaddress
import os
import socket
import ssl
import threading
import time
from typing import Any, NamedTuple, cast

from viewq import background, sockets, tls
from viewq.reading import Listening

# A new answer is worth a short wait, since the last address may now be another node's.
_FRESH_ANSWER_S = 0.1


class Place(NamedTuple):
    """One name may stand for many nodes, so each of its IPs takes its own turn."""

    address: str
    ip: str  # Empty if the name has yet to resolve.

    def __str__(self) -> str:
        is_plain = self.address.lstrip("[").startswith(self.ip)
        return self.address if is_plain else f"{self.address} at {self.ip}"


class _LookUp(NamedTuple):
    process: int
    begun: float
    ended: threading.Event


class Host:
    """It keeps its addresses until the name server gives others. Like `Nodes`, it has no lock."""

    def __init__(self, address: str) -> None:
        name, _, port = address.rpartition(":")
        self.address = address
        self.name = name.strip("[]")
        self.port = int(port)
        # Threads replace the list, and never change it.
        self._ips = [self.name] if _is_ip(self.name) else []
        self._needs_look_up = not self._ips
        self._preferred = ""
        self._look_up: _LookUp | None = None
        self.tls_sessions: dict[str, ssl.SSLSession] = {}  # The last with each of its IPs.

    def prepare(self) -> None:
        """Looks a new name up before it is needed, since the name server may be down by then."""
        if self._needs_look_up and self._look_up is None:
            self._refresh()

    def places(self) -> list[Place]:
        """Begins with the last that answered."""
        return [Place(self.address, ip) for ip in turned_to(self._preferred, self._ips) or [""]]

    def confirm(self, ip: str, timeout_s: float) -> str:
        """Returns that IP if the name still leads there, and otherwise one to which it does."""
        if self._needs_look_up:
            look_up = self._refresh()
            fresh_s = look_up.begun + _FRESH_ANSWER_S - time.monotonic()
            look_up.ended.wait(max(0, fresh_s) if self._ips else timeout_s)
        if not (ips := self._ips):
            raise OSError(f"{self.name} does not resolve")
        return ip if ip in ips else turned_to(self._preferred, ips)[0]

    def prefer(self, ip: str) -> None:
        self._preferred = ip

    def keep_tls_session(self, ip: str, session: ssl.SSLSession) -> None:
        kept = self.tls_sessions | {ip: session}
        self.tls_sessions = {each: kept[each] for each in self._ips if each in kept}

    def _refresh(self) -> _LookUp:
        """Joins a look-up that is under way. In a child of `fork`, the parent's counts as ended."""
        look_up = self._look_up
        if look_up is None or look_up.ended.is_set() or look_up.process != os.getpid():
            ended = threading.Event()
            look_up = _LookUp(os.getpid(), time.monotonic(), ended)
            background.start(lambda: self._resolve(ended))
            self._look_up = look_up
        return look_up

    def _resolve(self, ended: threading.Event) -> None:
        with contextlib.ExitStack() as finish, contextlib.suppress(OSError, UnicodeError):
            finish.callback(ended.set)
            found = socket.getaddrinfo(self.name, self.port, type=socket.SOCK_STREAM)
            answer = [str(place[0]) for *_, place in found]
            kept = [ip for ip in self._ips if ip in answer]
            self._ips = list(dict.fromkeys(kept + answer))


class Connection(http.client.HTTPConnection):
    """Goes to one of a host's IPs. TLS and the `Host` header still use the name."""

    def __init__(self, host: Host, ip: str, trust: ssl.SSLContext | None) -> None:
        super().__init__(host.name, host.port)
        self.place = Place(host.address, ip)
        self.opened = time.monotonic()
        self._destination = host
        self._trust = trust
        self._has_new_tls_session = False

    def connect(self) -> None:
        """Stops before TLS, whose handshake costs the node and may no longer be wanted."""
        assert self.timeout is not None
        ip = self._destination.confirm(self.place.ip, self.timeout)
        self.place = self.place._replace(ip=ip)
        self.opened = time.monotonic()
        # Not by `create_connection`, since another thread may have to call the attempt off.
        self.sock = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET)
        self.sock.settimeout(self.timeout)
        sockets.prepare(self.sock)
        self.sock.connect(_socket_address(ip, self.port))

    def shake_hands(self) -> None:
        if (trust := self._trust) is not None:
            last = self._destination.tls_sessions.get(self.place.ip)
            self.sock = tls.between_forks(
                lambda: trust.wrap_socket(
                    self.sock,
                    server_hostname=self.host,
                    do_handshake_on_connect=False,
                    session=last,
                )
            )
            sockets.keep_from_children(self.sock)
            tls.finish(self.sock, self.sock.do_handshake)
            self._has_new_tls_session = True

    def keep_tls_session(self) -> None:
        """Call it after an answer, since in TLS 1.3 the ticket comes after the handshake."""
        if self._has_new_tls_session and isinstance(secured := self.sock, ssl.SSLSocket):
            self._has_new_tls_session = False
            if (session := tls.between_forks(lambda: secured.session)) is not None:
                self._destination.keep_tls_session(self.place.ip, session)

    def send(self, data: Any) -> None:
        if not isinstance(secured := self.sock, ssl.SSLSocket):
            super().send(data)
            return
        unsent = memoryview(data)
        while unsent:
            unsent = unsent[tls.finish(secured, functools.partial(secured.send, unsent)) :]

    def response(self, source: Listening) -> http.client.HTTPResponse:
        """Like `getresponse`, but reads through `source`."""
        self.response_class = cast(
            Any, lambda _, method: http.client.HTTPResponse(cast(Any, source), method=method)
        )
        try:
            return self.getresponse()
        finally:
            del self.response_class


def turned_to(first: str, ring: list[str]) -> list[str]:
    """Those that failed before `first` answered come last."""
    at = ring.index(first) if first in ring else 0
    return ring[at:] + ring[:at]


def _socket_address(ip: str, port: int) -> tuple[str, int] | tuple[str, int, int, int]:
    host, _, scope = ip.partition("%")
    if not scope:
        return host, port
    return host, port, 0, int(scope) if scope.isdecimal() else socket.if_nametoindex(scope)


def _is_ip(name: str) -> bool:
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(name)
        return True
    return False
