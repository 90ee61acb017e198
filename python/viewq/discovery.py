"""Keeps a client's list of nodes as fresh as the cluster's map."""

import contextlib
import math
import threading
import time
import weakref
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from viewq import background
from viewq.answer import NO_MAP, Answer, MapVersion
from viewq.errors import ViewqError
from viewq.nodes import Nodes
from viewq.process import PerProcess
from viewq.standby_site import StandbySite

PATIENCE_S = 10.0

_LEAST_INTERVAL_S = 2.0
_LONGEST_INTERVAL_S = 300.0  # The nodes of earlier releases do not say when their map changes.
_IDLE_S = 2.0  # Less than it takes to replace a cluster's nodes, even if they hold nothing.
_LONGEST_IDLE_S = 30.0  # While no node answers, or the token is refused.


class Discovery:
    """Asks in the background, whenever an answer shows that the map has changed.

    A client that makes no calls gets no answers, so it asks a small question now and then.
    """

    def __init__(
        self,
        nodes: Nodes,
        standby_nodes: Sequence[str],
        get: Callable[[str], Answer],
        get_from: Callable[[Sequence[str], str], Answer],
    ) -> None:
        """`get` fetches a path within `PATIENCE_S`, and `get_from` does so from other nodes."""
        self.standby_site = StandbySite(standby_nodes, self._ask_elsewhere, nodes.knows)
        self._get_from = get_from
        self._nodes = nodes
        self._get = get
        self._zone_path: str | None = None
        self._has_many_zones = False
        self._known = NO_MAP
        self._home = ""  # The site at which this client began.
        self._not_before = -math.inf
        self._due = -math.inf
        self._last_answer = -math.inf
        self._is_closed = False
        self._idle_watch = PerProcess(threading.Lock)  # Taken by whoever starts its thread.

    def close(self) -> None:
        self._is_closed = True

    def use_zone(self, path: str) -> None:
        if not self._has_many_zones and self._zone_path != path:
            self._has_many_zones = self._zone_path is not None
            self._zone_path = path
            self._due = -math.inf

    def note(self, seen: MapVersion) -> None:
        now, known = time.monotonic(), self._known
        self._last_answer = now
        if seen != NO_MAP and self._idle_watch.get().acquire(blocking=False):
            # The thread must not keep a client alive that its program has dropped.
            alive = weakref.ref(self)
            background.start(lambda: _watch_while_idle(alive))
        is_news = seen != NO_MAP and (seen.cluster_id != known.cluster_id or seen > known)
        if now >= self._not_before and (is_news or now >= self._due):
            self._not_before = now + PATIENCE_S
            background.start(lambda: self._ask(seen))

    def _ask_if_idle(self, paused_s: float) -> float:
        """Returns how long to pause. Like any answer, this one comes to `note`."""
        left_s = self._last_answer + _IDLE_S - time.monotonic()
        if left_s > 0:
            return left_s
        try:
            if not self._nodes.calls:
                self._get(self._zone_path or "/v1/cluster")
        except Exception:  # Also one of the token's function, which the next call will meet.
            return min(_IDLE_S + paused_s, _LONGEST_IDLE_S)
        return _IDLE_S

    def _ask(self, seen: MapVersion) -> None:
        """With one zone, asks only for its replicas, which then need no node to pass work on."""
        self._due = time.monotonic() + _LONGEST_INTERVAL_S
        zone_path = None if self._has_many_zones else self._zone_path
        # If this fails, the nodes that are known will do until the next time.
        with contextlib.suppress(ViewqError):
            self._take(self._get(zone_path or "/v1/cluster"), seen, is_of_zone=bool(zone_path))
        self._not_before = time.monotonic() + _LEAST_INTERVAL_S

    def _ask_elsewhere(self, addresses: Sequence[str]) -> bool:
        """Returns whether their map was news."""
        zone_path = None if self._has_many_zones else self._zone_path
        page = self._get_from(addresses, zone_path or "/v1/cluster")
        is_news = self._known == NO_MAP or self._known.is_older_than(page.map)
        if is_news:
            self._nodes.note_promotions(page)
            self._take(page, page.map, is_of_zone=bool(zone_path))
        return is_news

    def _take(self, page: Answer, seen: MapVersion, *, is_of_zone: bool) -> None:
        assert page.body is not None
        if page.map.is_older_than(self._known):
            return  # That node lags.
        addresses = _addresses_of(page.body["nodes"])
        own_site = _site_of_author(page.body)
        self._home = self._home or own_site.get("site") or page.body.get("site", "")
        nearby = set(own_site.get("nodes", []))
        elsewhere = (_hosts_of(own_site, page.body) | self._nodes_at_home(page.body)) - nearby
        self._nodes.learn(
            addresses,
            page.map.cluster_id,
            _addresses_named(nearby, page.body),
            _addresses_named(elsewhere, page.body),
        )
        listed = zip(addresses, page.body["nodes"], strict=True)
        self._nodes.names = {address: node["node"] for address, node in listed if "node" in node}
        self.standby_site.learn(_addresses_of(page.body.get("standby_nodes", [])), addresses)
        if is_of_zone:
            self._nodes.favour(addresses)
        # The map may have changed between the page's body and its header.
        self._known = min(page.map, seen) if seen.cluster_id == page.map.cluster_id else page.map

    def _nodes_at_home(self, page: Mapping[str, Any]) -> set[str]:
        """They may all be new since this client followed its site to a host, and are all that it
        can reach once the uplink is cut.
        """
        sites = page.get("sites", [])
        return {node for site in sites if site["site"] == self._home for node in site["nodes"]}


def _watch_while_idle(alive: Callable[[], Discovery | None]) -> None:
    pause_s = 0.0
    while (discovery := alive()) and not discovery._is_closed:
        pause_s = discovery._ask_if_idle(pause_s)
        del discovery
        time.sleep(pause_s)


def _site_of_author(page: Mapping[str, Any]) -> Mapping[str, Any]:
    """Returns the site of the node that answered, if it has one. Others may be out of reach."""
    return next((it for it in page.get("sites", []) if page["node"] in it["nodes"]), {})


def _hosts_of(site: Mapping[str, Any], page: Mapping[str, Any]) -> set[str]:
    """Returns the nodes at which the site serves."""
    groups = [it for it in page.get("groups", []) if it["group"] in site.get("groups", [])]
    return {node for group in groups for node in group["replicas"]}


def _addresses_named(names: set[str], page: Mapping[str, Any]) -> list[str]:
    return _addresses_of([node for node in page["nodes"] if node.get("node") in names])


def _addresses_of(nodes: list[Mapping[str, Any]]) -> list[str]:
    return [_address_of(node["host"], node["port"]) for node in nodes]


def _address_of(host: str, port: int) -> str:
    return f"[{host.strip('[]')}]:{port}" if ":" in host else f"{host}:{port}"
