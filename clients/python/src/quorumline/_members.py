"""Follows changes of the members: the address of a removed one gives way to that of an added one."""

import re

from .v1.log_pb2 import MemberAddresses


def is_host_and_port(address: str) -> bool:
    """A malformed address would otherwise pass for a replica that is down, until it is needed."""
    parts = re.fullmatch(r"(?:[\w.-]+|\[[\w:.%-]+\]):(\d{1,5})", address, re.ASCII)
    return parts is not None and 0 < int(parts[1]) < 2**16


class Roster:
    """A member that the caller left out is never used. An address that was no member's is never given up."""

    def __init__(self) -> None:
        self._version = 0
        self._left_out: set[str] = set()  # The members that we first heard of, but for the caller's.
        self._were_members: set[str] = set()  # Those of our addresses that have been a member's.

    def update(self, ours: list[str], members: MemberAddresses) -> list[int]:
        """Changes `ours`, and returns the indexes at which it did."""
        if members.version <= self._version:
            return []
        listed = [*filter(is_host_and_port, members.addresses)]
        if not self._version:
            self._left_out = set(listed) - set(ours)
        self._version = members.version
        added = [address for address in reversed(listed) if address not in {*self._left_out, *ours}]
        removed = [index for index, address in enumerate(ours) if address in self._were_members - set(listed)]
        for index, address in zip(removed, added, strict=False):
            ours[index] = address
        self._were_members = set(ours) & {*self._were_members, *listed}
        return removed[: len(added)]
