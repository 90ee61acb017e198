"""Where a program begins."""

import os
import ssl
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from viewq import tls
from viewq.credentials import Credentials
from viewq.feed import EventPages, events_in, read_page
from viewq.nodes import Nodes, check_addresses
from viewq.records import Event, EventPage
from viewq.request import Request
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
        cluster_id: str = "",
        timeout_s: float | None = None,
        discover: bool = True,
        standby_nodes: str | Sequence[str] = (),
    ) -> None:
        """Connects to nothing yet.

        Args:
            nodes: some nodes' HTTP addresses, each `HOST:PORT`, as a list or with commas.
            ca: the cluster's `ca.pem`, or a TLS context. It turns TLS on.
            token: the bearer token, or a function that is asked for it at each request.
            cluster_id: as in `client.toml`. Any other cluster then refuses this client.
            timeout_s: how long a call is tried, beyond a claim's wait. The default is for ever.
            discover: whether to learn of other nodes. Turn it off behind a load balancer.
            standby_nodes: nodes at the site's standby, for a client that starts after its site
                is lost. They are asked only while no other node answers.
        """
        if token and ca is None:
            raise ValueError("A token must not travel in plain text. Pass the cluster's `ca` too.")
        cluster_id = cluster_id.strip()
        if not (cluster_id.isascii() and cluster_id.isprintable()):
            raise ValueError("The cluster's id is not one line of ASCII. See `client.toml`.")
        if standby_nodes and not discover:
            raise ValueError("`standby_nodes` needs `discover`. List a second balancer in `nodes`.")
        check_addresses(spares := _addresses_in(standby_nodes or ()))
        if ca is not None and not isinstance(ca, ssl.SSLContext):
            ca = _trusting(ca)
        known, credentials = Nodes(_addresses_in(nodes), ca), Credentials(token, cluster_id)
        self._transport = Transport(known, spares, credentials, timeout_s, discover)

    def zone(self, name: str) -> Zone:
        return Zone(self._transport, name)

    def events(
        self,
        after: str | None = None,
        *,
        zone_prefix: str = "",
        limit: int = 1000,
        wait_ms: int = 0,
    ) -> EventPage:
        """Like `Zone.events`, for all zones with that prefix. Each zone's events come in order."""
        deadline = self._transport.deadline(wait_ms)

        def read(cursor: str | None, left_ms: int) -> EventPage:
            body = {"after": cursor, "zone_prefix": zone_prefix, "limit": limit}
            request = Request("/v1/events", body, wait_ms=left_ms)
            page = EventPage.of(self._transport.call(request, deadline))
            if page.unavailable_groups and not page.events:
                self._transport.turn()  # It may be the node that is cut off, and not those groups.
            return page

        return read_page(after, wait_ms, read)

    def follow(self, after: str | None = None, *, zone_prefix: str = "") -> Iterator[Event]:
        """Like `Zone.follow`, for all zones with that prefix."""
        return events_in(self.follow_pages(after, zone_prefix=zone_prefix))

    def follow_pages(
        self, after: str | None = None, *, zone_prefix: str = ""
    ) -> Iterator[EventPage]:
        """Like `Zone.follow_pages`, for all zones with that prefix."""
        return EventPages(
            after,
            lambda cursor, wait_ms: self.events(cursor, zone_prefix=zone_prefix, wait_ms=wait_ms),
        )

    def close(self) -> None:
        """Ends the calls under way as a timeout would, and refuses later ones.

        It takes up to 2 s to resolve the claims that were waiting. Sessions need no closing.
        """
        self._transport.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _addresses_in(nodes: str | Sequence[str]) -> list[str]:
    return [each.strip() for each in (nodes.split(",") if isinstance(nodes, str) else nodes)]


def _trusting(authority: str | os.PathLike[str]) -> ssl.SSLContext:
    """Trusts each certificate in the file, root or not, as the nodes and the Java client do.

    The flags of `ssl.create_default_context` depend on Python's version: before 3.13 it refuses
    an intermediate authority, and from then on one that lacks a key usage.
    """
    context = tls.between_forks(lambda: ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    context.verify_flags = ssl.VERIFY_X509_TRUSTED_FIRST | ssl.VERIFY_X509_PARTIAL_CHAIN
    # It is read here, since the errors of `ssl` do not name the file.
    pem = Path(authority).read_text(encoding="ascii", errors="ignore")
    try:
        tls.between_forks(lambda: context.load_verify_locations(cadata=pem))
    except (ssl.SSLError, ValueError):
        raise ValueError(f"{authority} holds no certificate in PEM, or a damaged one.") from None
    return context
