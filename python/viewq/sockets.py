"""The options of TCP that a request needs, as far as the platform has them."""

import contextlib
import socket
import struct
import sys

from viewq.progress import BLOCK_BYTES

_LINGER = struct.Struct("HH" if sys.platform == "win32" else "ii")

_TCP_OPTIONS = {
    "TCP_NODELAY": 1,
    # Writes then keep pace with the link, and do not vanish into a buffer of megabytes.
    "TCP_NOTSENT_LOWAT": BLOCK_BYTES,
    "TCP_KEEPIDLE": 2,
    "TCP_KEEPALIVE": 2,  # The same, on macOS.
    "TCP_KEEPINTVL": 1,
    "TCP_KEEPCNT": 3,
}


def prepare(connected: socket.socket) -> None:
    for name, value in _TCP_OPTIONS.items():
        with contextlib.suppress(AttributeError, OSError):
            connected.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)


def set_busy(connected: socket.socket, is_busy: bool) -> None:
    """Probes a connection that awaits an answer, which a NAT may forget, and has a close reset it.

    After a plain close the kernel would deliver the request whenever the link returned, long after
    its call was given up or its process had died.
    """
    connected.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, is_busy)
    connected.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER.pack(is_busy, 0))


def is_quiet(idle: socket.socket) -> bool:
    """A copy on a connection that its node has closed would be in doubt for no reason."""
    idle.settimeout(0)
    try:
        socket.socket.recv(idle, 1, socket.MSG_PEEK)  # The method of TLS cannot peek.
    except OSError as failure:
        return isinstance(failure, BlockingIOError)
    return False
