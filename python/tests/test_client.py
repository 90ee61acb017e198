"""A client's settings."""

import ssl
import tempfile
import unittest
from pathlib import Path
from unittest import mock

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

    def test_a_token_outlasts_a_moment_without_its_file(self) -> None:
        read = mock.Mock(side_effect=[OSError(), "old", OSError(), OSError(), "", "new\n"])
        client = viewq.Client("127.0.0.1:1", ca=ssl.create_default_context(), token=read)
        credentials = self.enterContext(client)._transport._credentials
        self.assertRaises(OSError, credentials)

        with self.assertLogs("viewq") as logged:
            sent = [credentials()["Authorization"] for _ in range(5)]

        self.assertEqual(sent, ["Bearer old"] * 4 + ["Bearer new"])
        self.assertEqual(len(logged.records), 1)
