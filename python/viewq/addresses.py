"""Where the nodes' host names lead, so that a name server's outage is not the cluster's."""

import contextlib
import http.client
import ipaddress
import socket
import ssl
import threading
import time

from viewq.process import PerProcess

# A new answer is worth a short wait, since the last address may now be another node's.
_FRESH_ANSWER_S = 0.1
_LEAST_CONNECT_S = 2.0


class Host:
    """It keeps its addresses until the name server gives others. Any thread may use it."""

    def __init__(self, address: str) -> None:
        name, _, port = address.rpartition(":")
        self.name = name.strip("[]")
        self.port = int(port)
        # In the order in which to try them. Threads replace the list, and never change it.
        self._ips = [self.name] if _is_ip(self.name) else []
        self._needs_look_up = not self._ips
        self._lock = PerProcess(threading.Lock)
        self._look_up: threading.Thread | None = None
        self._look_up_begun = 0.0

    def prepare(self) -> None:
        """Looks a new name up before it is needed, since the name server may be down by then."""
        if self._needs_look_up and self._look_up is None:
            self._refresh()

    def connect(self, timeout_s: float) -> socket.socket:
        """Tries each address, beginning with the last that worked."""
        if self._needs_look_up:
            look_up = self._refresh()
            fresh_s = self._look_up_begun + _FRESH_ANSWER_S - time.monotonic()
            look_up.join(max(0, fresh_s) if self._ips else timeout_s)
        ips = self._ips
        failure = OSError(f"{self.name} does not resolve")
        for ip in ips:
            try:
                share_s = max(timeout_s / len(ips), _LEAST_CONNECT_S)
                connected = socket.create_connection((ip, self.port), share_s)
            except OSError as error:
                failure = error
            else:
                self._prefer(ip)
                return connected
        raise failure

    def _prefer(self, ip: str) -> None:
        with self._lock.get():
            self._ips = sorted(self._ips, key=lambda other: other != ip)

    def _refresh(self) -> threading.Thread:
        """A name has one look-up at a time. In a child of `fork`, the parent's counts as ended."""
        with self._lock.get():
            if self._look_up is None or not self._look_up.is_alive():
                self._look_up_begun = time.monotonic()
                self._look_up = threading.Thread(target=self._resolve, name="viewq", daemon=True)
                self._look_up.start()
            return self._look_up

    def _resolve(self) -> None:
        with contextlib.suppress(OSError, UnicodeError):
            found = socket.getaddrinfo(self.name, self.port, type=socket.SOCK_STREAM)
            answer = [str(place[0]) for *_, place in found]
            with self._lock.get():
                kept = [ip for ip in self._ips if ip in answer]
                self._ips = list(dict.fromkeys(kept + answer))


class Connection(http.client.HTTPConnection):
    """Goes to an address that the host gives. TLS and the `Host` header still use the name."""

    def __init__(self, host: Host, tls: ssl.SSLContext | None) -> None:
        super().__init__(host.name, host.port)
        self._destination = host
        self._tls = tls

    def connect(self) -> None:
        assert self.timeout is not None
        self.sock = self._destination.connect(self.timeout)
        self.sock.settimeout(self.timeout)
        self.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._tls is not None:
            self.sock = self._tls.wrap_socket(self.sock, server_hostname=self.host)


def _is_ip(name: str) -> bool:
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(name)
        return True
    return False
