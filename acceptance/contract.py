"""The OpenAPI file, as a judge of exchanges and a record of what they have covered."""

import json
import re
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import jsonschema
import yaml

from cluster import ROOT

FILE = ROOT / "api/src/main/resources/web/openapi.yaml"

Json = dict[str, Any]

# The limit of `int64` is that of JavaScript's exact integers.
_LARGEST = {"int32": 2**31 - 1, "int64": 2**53 - 1}


@dataclass(frozen=True)
class Operation:
    method: str
    path: str
    parameters: list[Json]
    body: Json | None  # Its `schema` and its `example`.
    responses: Json


class Contract:
    def __init__(self) -> None:
        self.document: Json = yaml.safe_load(FILE.read_text())
        self.operations = {
            entry["operationId"]: self._operation(method, path, entry)
            for path, methods in self.document["paths"].items()
            for method, entry in methods.items()
        }
        table = self.document["components"]["responses"]["Error"]["description"]
        self.statuses = {
            code: int(status)
            for status, codes in re.findall(r"^\| (\d+) \|(.*?)\|", table, re.MULTILINE)
            for code in re.findall(r"`(\w+)`", codes)
        }
        self._succeeded: set[str] = set()
        self._fields_seen: set[int] = set()

    def judge(self, name: str, sent: Json | None, status: int, media: str, data: bytes) -> Any:
        """Returns the answer's body, if the file describes all of it."""
        operation = self.operations[name]
        response = self.resolve(
            operation.responses.get(str(status)) or operation.responses["default"]
        )
        schema = response["content"][media]["schema"]
        text = data.decode(errors="replace" if media == "application/octet-stream" else "strict")
        answer: Any = json.loads(text) if media == "application/json" else text
        self._check(schema, answer)
        if status != 200:
            assert self.statuses.get(answer["error"]["code"]) == status, answer
            return answer
        self._succeeded.add(name)
        if operation.body:
            self._check(operation.body["schema"], sent)
        return answer

    def uncovered(self) -> list[str]:
        """Returns the operations that never succeeded, and the fields that never occurred."""
        fields = [
            f"{where}/{name}"
            for where, node in _mappings_in(self.document, "#")
            for name, field in node.get("properties", {}).items()
            if id(field) not in self._fields_seen
        ]
        return sorted(self.operations.keys() - self._succeeded) + fields

    def integers(self) -> list[tuple[str, Json]]:
        """Returns each schema that allows an integer, and where it is."""
        return [
            (where, node)
            for where, node in _mappings_in(self.document, "#")
            if "integer" in (kind if isinstance(kind := node.get("type"), list) else [kind])
        ]

    def resolve(self, node: Json) -> Json:
        target = self.document if "$ref" in node else node
        for step in node.get("$ref", "#").split("/")[1:]:
            target = target[step]
        return target

    def parts(self, schema: Json) -> list[Json]:
        """Returns the schema and all that it is composed of."""
        schema = self.resolve(schema)
        inner = schema.get("allOf", []) + schema.get("oneOf", [])
        return [schema] + [part for each in inner for part in self.parts(each)]

    def _check(self, schema: Json, value: Any) -> None:
        whole = {**schema, "components": self.document["components"]}
        jsonschema.Draft202012Validator(whole).validate(value)
        self._note_fields(schema, value)

    def _note_fields(self, schema: Json, value: Any) -> None:
        """The file lets answers gain fields, for clients' sake. Here each must be listed."""
        parts = self.parts(schema)
        listed = [part["properties"] for part in parts if "properties" in part]
        if isinstance(value, list) and "items" in parts[0]:
            for item in value:
                self._note_fields(parts[0]["items"], item)
        elif isinstance(value, dict) and listed:
            best = [fields for fields in listed if value.keys() <= fields.keys()] or listed
            for name, member in value.items():
                field = next((fields[name] for fields in best if name in fields), None)
                assert field is not None, f"The file does not list `{name}` of {value}"
                self._fields_seen.add(id(field))
                if type(member) is int and name != "digest":
                    largest = _LARGEST.get(self.resolve(field).get("format", ""), abs(member))
                    assert abs(member) <= largest, f"`{name}` is too wide for its format: {member}"
                self._note_fields(field, member)

    def _operation(self, method: str, path: str, entry: Json) -> Operation:
        body = self.resolve(entry.get("requestBody", {})).get("content", {}).get("application/json")
        parameters = [self.resolve(parameter) for parameter in entry.get("parameters", [])]
        return Operation(method.upper(), path, parameters, body, entry["responses"])


def _mappings_in(node: object, where: str) -> Iterator[tuple[str, Json]]:
    if isinstance(node, dict):
        yield where, node
    if isinstance(node, dict | list):
        for key, child in node.items() if isinstance(node, dict) else enumerate(node):
            yield from _mappings_in(child, f"{where}/{key}")
