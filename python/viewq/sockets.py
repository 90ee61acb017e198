"""The options of TCP that a request needs, as far as the platform has them."""

import contextlib
import os
import socket
import struct
import sys
import weakref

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

# Not a `WeakSet`, whose iteration in a child could meet a change that a thread had half made.
_own: set[weakref.ref[socket.socket]] = set()


def keep_from_children(own: socket.socket) -> None:
    """A child of `fork` would keep a waiting claim alive after its parent's death."""
    _own.add(weakref.ref(own, _own.discard))


def _close_inherited() -> None:
    while _own:
        if (inherited := _own.pop()()) is not None:
            # A plain `close` would wait for the socket's readers, which were other threads.
            with contextlib.suppress(OSError):
                os.close(inherited.detach())


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited)


def prepare(connected: socket.socket) -> None:
    keep_from_children(connected)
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
