"""The client trusts what the nodes and the Java client do, under every version of Python."""

import shutil
import ssl
import subprocess
import tempfile
import unittest
from pathlib import Path

import viewq
from scripted import Handler, ScriptedTest

NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


@unittest.skipUnless(shutil.which("openssl"), "It makes the certificates.")
class AuthoritiesTest(ScriptedTest):
    """As in many home-made ones, no certificate has a key usage."""

    def setUp(self) -> None:
        super().setUp()
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ("root", "stranger"):
            self.openssl(f"req -x509 {NEW_KEY} -keyout {name}.key -out {name}.pem -subj /CN={name}")
        self.issue("site", "root", "basicConstraints=CA:TRUE")
        self.issue("node", "site", "subjectAltName=IP:127.0.0.1")
        chain = self.folder / "chain.pem"
        chain.write_text("".join(self.pem(name).read_text() for name in ("node", "site")))
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(chain, self.folder / "node.key")

        class Secured(Handler):
            def setup(self) -> None:
                self.request = tls.wrap_socket(self.request, True, do_handshake_on_connect=False)
                super().setup()

            def finish(self) -> None:
                super().finish()
                self.request.close()

        self.port = self.start(handler=Secured)

    def openssl(self, words: str) -> None:
        subprocess.run(
            ["openssl", *words.split()], cwd=self.folder, check=True, capture_output=True
        )

    def issue(self, name: str, issuer: str, extension: str) -> None:
        (self.folder / "ext").write_text(extension)
        self.openssl(f"req {NEW_KEY} -keyout {name}.key -out csr -subj /CN={name}")
        signer = f"-CA {issuer}.pem -CAkey {issuer}.key -CAcreateserial"
        self.openssl(f"x509 -req -in csr {signer} -extfile ext -out {name}.pem")

    def pem(self, name: str) -> Path:
        return self.folder / f"{name}.pem"

    def test_a_root_or_an_intermediate_authority_will_do(self) -> None:
        for name in ("root", "site"):
            with self.subTest(name):
                session = self.session_at(f"127.0.0.1:{self.port}", ca=self.pem(name))
                self.assertEqual(session.id, "s")

    def test_another_authority_or_another_name_will_not(self) -> None:
        for host, name in (("127.0.0.1", "stranger"), ("localhost", "root")):
            with self.subTest(host), self.assertRaisesRegex(viewq.AccessError, "verify failed"):
                self.session_at(f"{host}:{self.port}", ca=self.pem(name))
