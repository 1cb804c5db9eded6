"""The dates and the kind of key of a chain's first certificate, which `ssl` does not show."""

import re
from base64 import b64decode
from datetime import UTC, datetime

_ED25519 = bytes.fromhex("300506032b6570")


def is_in_date(chain: bytes) -> bool:
    """By this machine's clock."""
    dates = [_with_century(date) for date in _parts(_field(chain, 4))]
    return len(dates) == 2 and dates[0] <= datetime.now(UTC).strftime("%Y%m%d%H%M%SZ").encode() <= dates[1]


def has_ed25519_key(chain: bytes) -> bool:
    return _field(chain, 6).startswith(_ED25519)


def _with_century(date: bytes) -> bytes:
    return date if len(date) != len("YYMMDDhhmmssZ") else (b"20" if date < b"50" else b"19") + date


def _field(chain: bytes, index: int) -> bytes:
    """A field of X.509 version 3's `TBSCertificate`. It is empty if it cannot be read."""
    try:
        text = re.findall(rb"-----BEGIN CERTIFICATE-----(.*?)-----END", chain, re.DOTALL)[0]
        certificate = _parts(b64decode(text))[0]
        return _parts(_parts(certificate)[0])[index]
    except (IndexError, ValueError):
        return b""


def _parts(der: bytes) -> list[bytes]:
    """The contents of each value in a series. Each has a tag, and a length that may take several bytes."""
    parts = []
    while len(der) >= 2:
        start, length = 2, der[1]
        if length >= 0x80:
            start += length - 0x80
            length = int.from_bytes(der[2:start])
        parts.append(der[start : start + length])
        der = der[start + length :]
    return parts
