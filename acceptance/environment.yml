# The tools of scripts/check-clients. The Python client itself needs none of them.
channels: [conda-forge]
dependencies:
  - python=3.11
  - ruff=0.16
  - mypy=2.3
  - jsonschema=4.26
  - openapi-spec-validator=0.7
  - pyyaml=6
  - types-jsonschema
  - types-pyyaml
