"""One stream over QUIC to a client port, in place of a TCP connection, which slows down for each lost packet.

gRPC for Python takes no socket of ours. So it connects to a port on loopback, and a thread carries that
connection's bytes over QUIC. The replica takes a late acknowledgement for a queue in the network, which is
why this does not wait for a turn of the user's event loop.

Like TCP, the stream proves nothing about either end. The client port's own TLS runs inside it.
"""

import selectors
import socket
import ssl
import threading
from contextlib import ExitStack, suppress
from math import inf
from time import monotonic
from typing import Any, Self

from qh3.quic.configuration import QuicConfiguration
from qh3.quic.connection import QuicConnection, QuicConnectionError
from qh3.quic.events import ConnectionTerminated, HandshakeCompleted, StreamDataReceived, StreamReset

from . import _limits as limits

PING_INTERVAL = limits.QUIC_SILENCE_MAX / 8
# The datagrams that are read before they are acknowledged.
BURST_MAX = 32


class Tunnel:
    """gRPC should connect to `address`, once. That connection closes when the stream fails."""

    def __init__(self, target: str) -> None:
        self._target = target
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._listener.settimeout(limits.QUIC_SILENCE_MAX)
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._is_closed = False

    def __enter__(self) -> Self:
        threading.Thread(target=self._run, name="quorumline-quic", daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_closed = True

    def _run(self) -> None:
        with suppress(OSError, ValueError, QuicConnectionError), ExitStack() as sockets:
            with self._listener:
                local = sockets.enter_context(self._listener.accept()[0])
            local.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            local.settimeout(limits.QUIC_SILENCE_MAX)
            host, _, port = self._target.rpartition(":")
            family, kind, _, _, peer = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_DGRAM)[0]
            udp = sockets.enter_context(socket.socket(family, kind))
            with suppress(OSError):  # Linux grants what it may, and other systems refuse.
                udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, limits.STREAM_WINDOW_BYTES)
            udp.connect(peer)
            udp.setblocking(False)
            self._carry(local, udp, peer, sockets.enter_context(selectors.DefaultSelector()))

    def _carry(
        self, local: socket.socket, udp: socket.socket, peer: Any, selector: selectors.BaseSelector
    ) -> None:
        quic = QuicConnection(configuration=_configuration())
        quic.connect(peer, monotonic())
        selector.register(udp, selectors.EVENT_READ)
        ping_at = inf
        try:
            while not self._is_closed:
                _send(quic, udp)
                wait = min(min(quic.get_timer() or inf, ping_at) - monotonic(), PING_INTERVAL)
                for ready, _ in selector.select(max(wait, 0)):
                    if ready.fileobj is udp:
                        _receive(quic, udp, peer)
                    elif data := local.recv(1 << 16):
                        quic.send_stream_data(0, data)
                    else:
                        return
                if (now := monotonic()) >= (quic.get_timer() or inf):
                    quic.handle_timer(now)
                if now >= ping_at:
                    quic.send_ping(0)
                    ping_at = now + PING_INTERVAL
                received = []
                while event := quic.next_event():
                    if isinstance(event, ConnectionTerminated | StreamReset):
                        return
                    if isinstance(event, HandshakeCompleted):
                        selector.register(local, selectors.EVENT_READ)
                        ping_at = now + PING_INTERVAL
                    elif isinstance(event, StreamDataReceived):
                        received.append(event.data)
                if received:
                    local.sendall(b"".join(received))
        finally:
            quic.close()
            _send(quic, udp)


def _configuration() -> QuicConfiguration:
    return QuicConfiguration(
        alpn_protocols=["quorumline-stream/v2"],
        server_name="quorumline",
        verify_mode=ssl.CERT_NONE,
        idle_timeout=limits.QUIC_SILENCE_MAX,
        max_data=limits.STREAM_WINDOW_BYTES,
        max_stream_data=limits.STREAM_WINDOW_BYTES,
        probe_datagram_size=False,
        # qh3 cannot answer a request for another key share, which the replica would otherwise make.
        offer_ec_key_shares=True,
    )


def _receive(quic: QuicConnection, udp: socket.socket, peer: Any) -> None:
    datagrams: list[bytes] = []
    with suppress(BlockingIOError):
        while len(datagrams) < BURST_MAX:
            datagrams.append(udp.recv(2048))
    quic.receive_many_datagrams(datagrams, peer, monotonic())


def _send(quic: QuicConnection, udp: socket.socket) -> None:
    for datagram, _ in quic.datagrams_to_send(monotonic()):
        with suppress(BlockingIOError):  # To QUIC that is a lost packet.
            udp.send(datagram)
