"""The headers by which a client proves itself."""

import logging
import time
from collections.abc import Callable

_TOKEN_PATIENCE_S = 30.0


class Credentials:
    """Outlasts a moment in which the token's function fails, as while its file is replaced."""

    def __init__(self, token: str | Callable[[], str], cluster_id: str) -> None:
        self._read = token if callable(token) else lambda: token
        self._cluster_id = cluster_id
        self._last = ""
        self._is_failing = False
        self._gives_up_at: float | None = None  # Set by the first refusal while it fails.

    def __call__(self) -> dict[str, str]:
        headers = {"Viewq-Cluster": self._cluster_id} if self._cluster_id else {}
        if bearer := self._token():
            if not (bearer.isascii() and bearer.isprintable()):
                raise ValueError("The token is not one line of ASCII. Pass it as it was issued.")
            headers["Authorization"] = f"Bearer {bearer}"
        return headers

    def may_have_successor(self) -> bool:
        """Whether a refusal is no verdict yet, since only a former token could be presented.

        The patience ends, or a function that has failed for good would never be reported.
        """
        if not self._is_failing:
            return False
        self._gives_up_at = gives_up_at = self._gives_up_at or time.monotonic() + _TOKEN_PATIENCE_S
        return time.monotonic() < gives_up_at

    def _token(self) -> str:
        try:
            token = self._read().strip()
            if self._last and not token:
                raise ValueError("It returned no token.")
        except Exception:
            if not self._last:
                raise
            if not self._is_failing:
                log = logging.getLogger("viewq")
                log.exception("The token function failed, so its last token is used.")
            self._is_failing = True
            return self._last
        self._last, self._is_failing, self._gives_up_at = token, False, None
        return token
