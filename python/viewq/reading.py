"""Reads a response so that each sign of life shows, which `http.client` would hide."""

import io
import socket
import ssl
from collections.abc import Callable
from selectors import EVENT_READ, EVENT_WRITE, DefaultSelector
from typing import Any


class Listening(io.RawIOBase):
    """Stands in for a socket. An interim response counts, and so does a part of a TLS record."""

    def __init__(self, connected: socket.socket, heard: Callable[[bool], None]) -> None:
        """`heard` is told whether the bytes were only a part of a record."""
        self._socket = connected
        self._heard = heard
        # As with `http.client`, the socket stays open for as long as its response is read.
        self._keeper = connected.makefile("rb", buffering=0)

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        is_secure = isinstance(self._socket, ssl.SSLSocket)
        count = self._decrypt_into(buffer) if is_secure else self._socket.recv_into(buffer)
        if count:
            self._heard(False)
        return count

    def close(self) -> None:
        self._keeper.close()
        super().close()

    def _decrypt_into(self, buffer: Any) -> int:
        timeout_s, has_woken = self._socket.gettimeout(), False
        self._socket.setblocking(False)
        try:
            while True:
                try:
                    return self._socket.recv_into(buffer)
                except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as wanted:
                    if has_woken:
                        self._heard(True)
                    is_read = isinstance(wanted, ssl.SSLWantReadError)
                with DefaultSelector() as selector:
                    selector.register(self._socket, EVENT_READ if is_read else EVENT_WRITE)
                    if not (has_woken := bool(selector.select(timeout_s))):
                        raise TimeoutError("timed out")
        finally:
            self._socket.settimeout(timeout_s)
