"""Which keys the library can use, and what it says of the others."""

import asyncio
import ssl
import subprocess
import tempfile
import unittest
from socketserver import BaseRequestHandler, TCPServer
from threading import Thread

from quorumline import Client, Credentials, errors

P256 = "ec -pkeyopt ec_paramgen_curve:P-256"


class Keys(unittest.IsolatedAsyncioTestCase):
    def issue(self, kind, convert="cat"):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        script = f"""openssl req -x509 -newkey {kind} -nodes -keyout key -subj /CN=a -out service.pem
                     cp service.pem authority.pem; ({convert}) <key >service.key"""
        subprocess.run(["sh", "-ec", script], cwd=folder, check=True, capture_output=True)
        return folder

    def test_only_an_encrypted_key_is_called_encrypted(self):
        Credentials.load(self.issue(P256, "echo '# UNENCRYPTED'; cat"))
        for form in "pkey", "ec":
            with self.assertRaisesRegex(errors.Invalid, "passphrase"):
                Credentials.load(self.issue(P256, f"openssl {form} -aes256 -passout pass:word"))

    def test_an_ed25519_key_is_refused_at_once(self):
        with self.assertRaisesRegex(errors.Invalid, "Ed25519"):
            Credentials.load(self.issue("ed25519"))

    def client_of_an_ed25519_server(self, patience):
        folder, tls = self.issue("ed25519"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(f"{folder}/service.pem", f"{folder}/service.key")
        credentials = Credentials.load(self.issue(P256))
        server = self.enterContext(TCPServer(("127.0.0.1", 0), BaseRequestHandler))
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return Client([f"127.0.0.1:{server.server_address[1]}"], credentials=credentials, patience=patience)

    async def test_a_servers_ed25519_key_is_logged_before_any_call_times_out(self):
        with self.assertLogs("quorumline", "WARNING") as logs:
            async with self.client_of_an_ed25519_server(3600), asyncio.timeout(60):
                while not logs.output:
                    await asyncio.sleep(0.01)
        self.assertIn("Ed25519", logs.output[0])

    async def test_a_servers_ed25519_key_is_named_as_the_likely_cause(self):
        said = ""
        async with self.client_of_an_ed25519_server(0.5) as client, asyncio.timeout(60):
            while "Ed25519" not in said:
                with self.assertRaises(errors.Unavailable) as raised:
                    await client.get("key")
                said = str(raised.exception)
