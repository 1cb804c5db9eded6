"""A service's certificate and key, and how a running client keeps up with their files."""

import asyncio
import logging
import re
import ssl
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from os import PathLike
from pathlib import Path
from typing import Self

import grpc

from . import _limits as limits
from ._certificate import has_ed25519_key, is_in_date
from .errors import Invalid

_NO_ED25519 = "gRPC for Python cannot use an Ed25519 key at either end: use ECDSA or RSA"


@dataclass(frozen=True, slots=True)
class Credentials:
    """A service's identity, in PEM."""

    authority: bytes
    certificate: bytes
    key: bytes = field(repr=False)
    folder: Path | None = field(default=None, init=False, compare=False)
    """Where `load` found these. A client reads it again every second, and moves to renewed files."""

    def __post_init__(self) -> None:
        if has_ed25519_key(self.certificate):
            raise Invalid(f"the service's certificate is unusable. {_NO_ED25519}")

    @classmethod
    def load(cls, folder: str | PathLike[str]) -> Self:
        """Reads a folder made by `quorumline certify`, or one with ca.crt, tls.crt and tls.key."""
        folder = Path(folder).absolute()
        paths = _paths(folder)
        loaded = cls(*map(_read, paths))
        if re.search(rb"-----BEGIN ENCRYPTED|Proc-Type: *4,ENCRYPTED", loaded.key):
            raise Invalid(f"{paths[2]} is encrypted with a passphrase: remove that with `openssl pkey`")
        # gRPC would only fail each handshake, and not say why.
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(paths[1], paths[2], password="")
        except ssl.SSLError as error:
            raise Invalid(f"{paths[1]} and {paths[2]} are not a certificate and its key: {error}") from error
        if not _trusted(loaded.authority):
            raise Invalid(f"{paths[0]} holds no certificate")
        object.__setattr__(loaded, "folder", folder)
        return loaded


def _paths(folder: Path) -> tuple[Path, Path, Path]:
    authority, certificate = folder / "authority.pem", folder / "service.pem"
    if not certificate.exists() and (folder / "tls.crt").exists():
        return authority if authority.exists() else folder / "ca.crt", folder / "tls.crt", folder / "tls.key"
    return authority, certificate, folder / "service.key"


def _read(path: Path) -> bytes:
    pem = path.read_bytes()
    if b"-----BEGIN" not in pem:
        raise Invalid(f"{path} is not PEM in UTF-8: convert DER, PKCS #12 or UTF-16 first")
    # A PEM parser may skip the block after a byte order mark in silence.
    return pem.replace(b"\xef\xbb\xbf", b"")


def _trusted(pem: bytes) -> list[bytes]:
    """The authorities that the text says to trust.

    One that directly follows a certificate that it has issued only completes that one's chain. Trusting it
    would admit every other intermediate, such as a withdrawn one.
    """
    authorities, last_issuer = [], None
    for block in re.findall(rb"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", pem, re.DOTALL):
        parser = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        with suppress(ssl.SSLError, ValueError):
            parser.load_verify_locations(cadata=block.decode("ascii"))
            # It describes only what may sign others.
            names = [(each["subject"], each["issuer"]) for each in parser.get_ca_certs()]
            subject, issuer = names[0] if names else ((), ())
            if subject != last_issuer:
                authorities.append(block)
            last_issuer = issuer if issuer != subject else None
    return authorities


class Security:
    """The credentials for new connections."""

    def __init__(
        self,
        credentials: Credentials | None,
        handle_withdrawal: Callable[[], None],
        handle_renewal: Callable[[], None],
    ) -> None:
        """`handle_withdrawal` is called when the files stop trusting an authority."""
        self._handle_withdrawal, self._handle_renewal = handle_withdrawal, handle_renewal
        self._authorities: list[bytes] = []
        self._warned_of: set[str] = set()
        self._take_up(credentials)

    def explain_failure(self, address: str, error: grpc.aio.AioRpcError) -> str:
        """Why a connection has failed. TLS does not say what the two ends could not agree on.

        No retry cures that, and a call tells only at its timeout. So it is also logged, once per address.
        """
        details = str(error.details())
        if "HANDSHAKE_FAILURE" in details:
            details += f". Check its server.key: {_NO_ED25519}"
            if address not in self._warned_of:
                self._warned_of.add(address)
                logging.getLogger("quorumline").warning("cannot connect to %s: %s", address, details)
        return details

    def _take_up(self, files: Credentials | None) -> None:
        earlier, kept = self._authorities, _trusted(files.authority) if files else []
        if files and not kept:
            raise Invalid("the credentials' authority holds no certificate")
        self.files, self._authorities = files, kept
        self.tls = files and grpc.ssl_channel_credentials(b"\n".join(kept), files.key, files.certificate)
        if not set(kept).issuperset(earlier):
            self._handle_withdrawal()

    async def watch(self) -> None:
        """Keeps up with the folder. Unusable files, such as half of a new pair, change nothing."""
        while self.files and (folder := self.files.folder):
            await asyncio.sleep(limits.CREDENTIALS_INTERVAL)
            with suppress(OSError, Invalid):
                files, old = await asyncio.to_thread(Credentials.load, folder), self.files
                # If neither is in date, our clock may be wrong, and there is nothing to lose.
                if files != old and (is_in_date(files.certificate) or not is_in_date(old.certificate)):
                    self._take_up(files)
                    self._handle_renewal()
