"""What a call asks, and how each of its copies is worded."""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlencode

from viewq import exact
from viewq.attempt import Message
from viewq.credentials import Credentials
from viewq.errors import ViewqError

_MAX_BODY_BYTES = 4 << 20

"""Returns the headers that get a request into the cluster."""


@dataclass(frozen=True)
class Request:
    """A POST if it has a body. Its Idempotency-Key is `operation_id` or `opening_key`."""

    path: str
    body: Mapping[str, object] | None = None
    operation_id: str = ""
    opening_key: str = ""
    # An opening names the generation that it replaces, so once given up it ends no later session.
    replaces: int = 0
    newest_replaceable: float = math.inf
    is_change: bool = False
    is_for_map: bool = False
    wait_ms: int = 0
    wants_payloads: bool = True
    # Whether an answer's body tells a device that it holds a task, which may cease to be true.
    gives_tasks: Callable[[Mapping[str, Any]], bool] = lambda _: False
    # Before Python 3.12, all `cached_property`s share a lock, which a signal or a fork can strand.
    _encodings: list[bytes] = field(default_factory=list, init=False, compare=False, repr=False)

    @property
    def _encoded(self) -> bytes:
        """Every copy must be the same, though the application may change its objects meanwhile."""
        if not self._encodings:
            self._encodings.append(exact.encode(self.body))
        return self._encodings[0]

    def message(self, credentials: Credentials, wait_s: float, *, wants_receipt: bool) -> Message:
        """`wait_s` is what remains of its wait. A receipt is an interim response."""
        key = self.operation_id or self.opening_key
        headers = credentials() | ({"Idempotency-Key": key} if key else {})
        if not self.wants_payloads:
            headers["Viewq-Payloads"] = "omit"
        if wants_receipt:
            headers["Expect"] = "100-continue"
        if self.opening_key:
            headers["Viewq-Replaces"] = str(self.replaces)
        wait = {"wait_ms": min(math.ceil(wait_s * 1000), self.wait_ms)} if self.wait_ms else {}
        if self.body is None:
            # A task's episode lets `release` tell whether it has changed since this read.
            headers["Viewq-Episodes"] = "true"
            joint = "&" if "?" in self.path else "?"
            path = self.path + joint + urlencode(wait) if wait else self.path
            return Message("GET", path, headers, wait_s=wait_s, is_call=not self.is_for_map)
        body = exact.encode({**self.body, **wait}) if wait else self._encoded
        if len(body) > _MAX_BODY_BYTES:
            # A node would hang up before all of it was sent, and its refusal could be lost.
            advice = "Send fewer tasks at once."
            raise ViewqError("too_large", f"The body has {len(body)} bytes, over 4 MiB. {advice}")
        return Message("POST", self.path, headers, body, wait_s, is_call=True)
