"""Brings an answer that gives tasks, and came late, up to date by a read without payloads.

A replay would be as long on its way as the answer was, and so as old.
"""

import re
from collections.abc import Mapping
from typing import Any
from urllib.parse import quote

from viewq.request import Request


def generation_of(session_id: str) -> int | None:
    digits = re.search(r"[0-9]+$", session_id)
    return int(digits[0]) if digits else None


def check_of(request: Request, late: Mapping[str, Any]) -> Request:
    """Only an extension's replay tells whether its session has been superseded, and it is small."""
    if request.path.endswith("/extend") and request.operation_id:
        return request
    zone_path = "/".join(request.path.split("/")[:4])
    if request.operation_id:
        subject = f"operations/{quote(request.operation_id, safe=':')}"
    else:
        subject = f"workers/{quote(late['worker'], safe='')}"
    return Request(f"{zone_path}/{subject}", wants_payloads=False)


def updated(late: Mapping[str, Any], current: Mapping[str, Any]) -> dict[str, Any] | None:
    """Takes the answer to the check. None means that the request itself must be sent again."""
    if "held" in late:
        payloads = {task["token"]: task["payload"] for task in late["held"]}
        kept = [task for task in current["held"] if task["token"] in payloads]
        held = [task | {"payload": payloads[task["token"]]} for task in kept]
        if "session" in late:  # What has been claimed since is a later session's.
            if generation_of(late["session"]) not in (None, current.get("generation")):
                return {**late, "held": [], "held_truncated": False}  # That has inherited it all.
            return {**late, "held": held}
        if len(kept) == len(current["held"]):
            return {**current, "held": held}
        # A list without the newer claims was never true, unless it is cut before them anyway.
        is_same_start = late.get("held_truncated") and len(kept) == len(payloads)
        return {**current, "held": held, "held_truncated": True} if is_same_start else None
    if current.get("outcome", "done") != "done":  # A recovery has lost the operation.
        return {**late, "revoked": [task["id"] for task in late.get("result", late)["tasks"]]}
    return {**late, "revoked": current.get("revoked", [])}
