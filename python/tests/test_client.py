"""A client's settings."""

import tempfile
import unittest
from pathlib import Path

import viewq


class ClientTest(unittest.TestCase):
    def test_an_unfit_cluster_id_is_refused_at_once(self) -> None:
        with self.assertRaisesRegex(ValueError, "cluster's id"):
            viewq.Client("127.0.0.1:7400", cluster_id="one\ntwo")
        viewq.Client("127.0.0.1:7400", cluster_id="from-a-file\n").close()

    def test_an_unfit_authority_is_named(self) -> None:
        with tempfile.TemporaryDirectory() as scratch:
            authority = Path(scratch, "ca.pem")
            for text in ("", "-----BEGIN CERTIFICATE-----\nMIIB"):
                authority.write_text(text)
                with self.subTest(text), self.assertRaisesRegex(ValueError, "ca.pem holds no"):
                    viewq.Client("127.0.0.1:7400", ca=authority)
