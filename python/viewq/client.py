"""Where a program begins."""

import os
import ssl
from collections.abc import Callable, Sequence

from viewq.nodes import Nodes
from viewq.transport import Transport
from viewq.zone import Zone


class Client:
    """One cluster. Any thread may use a client, its zones and its sessions."""

    def __init__(
        self,
        nodes: str | Sequence[str],
        *,
        ca: str | os.PathLike[str] | ssl.SSLContext | None = None,
        token: str | Callable[[], str] = "",
        timeout_s: float | None = None,
        discover: bool = True,
    ) -> None:
        """Connects to nothing yet.

        Args:
            nodes: some nodes' HTTP addresses, each `HOST:PORT`, as a list or with commas.
            ca: the cluster's `ca.pem`, or a TLS context. It turns TLS on.
            token: the bearer token, or a function that is asked for it at each request.
            timeout_s: how long a call is tried, beyond a claim's wait. The default is for ever.
            discover: whether to learn of other nodes. Turn it off behind a load balancer.
        """
        if token and ca is None:
            raise ValueError("A token must not travel in plain text. Pass the cluster's `ca` too.")
        addresses = nodes.split(",") if isinstance(nodes, str) else nodes
        if ca is not None and not isinstance(ca, ssl.SSLContext):
            ca = ssl.create_default_context(cafile=ca)
        self._nodes = Nodes([address.strip() for address in addresses], ca)
        self._transport = Transport(
            self._nodes, token if callable(token) else lambda: token, timeout_s, discover
        )

    def zone(self, name: str) -> Zone:
        return Zone(self._transport, name)

    def close(self) -> None:
        """Closes the idle connections. Sessions need no closing."""
        self._nodes.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
