"""Reads a response so that each sign of life shows, which `http.client` would hide."""

import functools
import io
import socket
import ssl
from collections.abc import Callable
from typing import Any

from viewq import tls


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
        if isinstance(self._socket, ssl.SSLSocket):
            read = functools.partial(self._socket.recv_into, buffer)
            count = tls.finish(self._socket, read, lambda: self._heard(True))
        else:
            count = self._socket.recv_into(buffer)
        if count:
            self._heard(False)
        return count

    def close(self) -> None:
        self._keeper.close()
        super().close()
