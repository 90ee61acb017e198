"""JSON in which every number keeps its digits."""

import json
from collections.abc import Mapping
from decimal import Decimal
from typing import Any

_MAX_INT_DIGITS = 4300  # Python refuses to parse a longer int.


class Number(float):
    """A float that remembers how it was written. `Decimal(str(number))` is its exact value."""

    def __init__(self, value: object = 0.0, /) -> None:
        # `statistics` and others make a result in the type of their data, from any number.
        self._text = value if isinstance(value, str) else float.__repr__(self)

    def __repr__(self) -> str:
        return self._text


def decode(data: bytes) -> Any:
    return json.loads(data, parse_float=Number, parse_int=_integer)


def encode(value: object) -> bytes:
    # A lone surrogate has no UTF-8, but Python's escape for it is also JSON's.
    return _text_of(value).encode(errors="backslashreplace")


def _integer(text: str) -> int | Number:
    return Number(text) if len(text) > _MAX_INT_DIGITS or text == "-0" else int(text)


def _text_of(value: object) -> str:
    # Only NaN and the infinities end in no digit. 1e999 is JSON, though too large for a float.
    is_number = isinstance(value, Number) and str(value)[-1].isdigit()
    if is_number or (isinstance(value, Decimal) and value.is_finite()):
        return str(value)
    if isinstance(value, Mapping):
        return "{" + ",".join(_member(key, item) for key, item in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ",".join(map(_text_of, value)) + "]"
    return json.dumps(value, ensure_ascii=False, allow_nan=False)


def _member(key: object, value: object) -> str:
    if not isinstance(key, str):
        raise TypeError(f"The keys of a JSON object are strings, and {key!r} is not one.")
    return f"{_text_of(key)}:{_text_of(value)}"
