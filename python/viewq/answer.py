"""What came back for one copy of a request, from a node or from something in its place."""

import contextlib
import http.client
import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple

from viewq import exact
from viewq.errors import ViewqError, error_of
from viewq.progress import BLOCK_BYTES


class MapVersion(NamedTuple):
    """Which cluster a node belongs to, and which version of that cluster's map it has."""

    cluster_id: str
    number: int

    def is_older_than(self, other: "MapVersion") -> bool:
        """A restored cluster has another id, and counts its versions anew."""
        return self.cluster_id == other.cluster_id and self.number < other.number


NO_MAP = MapVersion("", 0)
"""Stands for the header that a load balancer's own page lacks, as does an earlier release's."""


TURNED_AWAY = {429: "overloaded", 503: "no_quorum", 507: "disk_full"}
"""The refusals that ask for a retry. A node sends them without a date."""


@dataclass(frozen=True)
class Answer:
    status: int
    retry_after_s: int
    map: MapVersion
    is_proxied: bool
    # None unless it is a JSON object. A gateway's own error page may be one too.
    body: dict[str, Any] | None
    promoted: str = ""  # The header `Viewq-Promoted`.

    @property
    def is_whole(self) -> bool:
        """A node that is left alone at a lost site still gives pages, which lack all its groups."""
        return not (self.body or {}).get("unavailable_groups")

    @property
    def error(self) -> ViewqError | None:
        match self.body:
            case {"error": {"code": str(), "message": str()} as error}:
                return error_of(error)
            case _:
                return None

    @property
    def generation(self) -> int | None:
        """What an opening must replace, if it was refused for naming another."""
        match self.body:
            case {"error": {"code": "generation_mismatch", "generation": int() as generation}}:
                return generation
            case _:
                return None


def read_answer(response: http.client.HTTPResponse, received: Callable[[int], None]) -> Answer:
    """Raises `IncompleteRead` if the connection ends first. `received` gets each block's size."""
    is_framed = response.chunked or response.length is not None
    data = bytearray()
    while block := response.read1(BLOCK_BYTES):
        data += block
        received(len(block))
    body = _object_in(bytes(data))
    # `http.client` takes the end of the stream for the end of the headers, too.
    if response.length or (not is_framed and body is None and bytes(data[:1]) in (b"", b"{")):
        raise http.client.IncompleteRead(bytes(data), response.length)
    retry_after = response.getheader("Retry-After", "")
    stamp = re.fullmatch(r"([!-~]+):([0-9]{1,20})", response.getheader("Viewq-Map", ""))
    promoted = response.getheader("Viewq-Promoted", "")
    return Answer(
        response.status,
        int(retry_after) if retry_after.isdecimal() else 0,
        MapVersion(stamp[1], int(stamp[2])) if stamp else NO_MAP,
        is_proxied=_is_proxied(response),
        body=body,
        promoted=promoted if stamp and re.fullmatch(r"[!-~]+", promoted) else "",
    )


def _is_proxied(response: http.client.HTTPResponse) -> bool:
    """A proxy must add a missing date. Those that do not put the names in lower case."""
    names = set(response.headers.keys())
    has_added_date = response.status in TURNED_AWAY and "Date" in names
    return has_added_date or "Content-Length" not in names or bool(names & {"Server", "Via"})


def _object_in(data: bytes) -> dict[str, Any] | None:
    with contextlib.suppress(ValueError):
        if isinstance(body := exact.decode(data), dict):
            return body
    return None
