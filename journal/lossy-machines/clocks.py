"""clocks.py REFERENCE ZERO: prints how far this machine's clock is ahead of that host's. Run it on the reference too.

A line has the night's time, the lead and the round trip by which it was measured, all in seconds.
The lead is right to within half of that round trip.
"""

import contextlib
import socket
import struct
import sys
import threading
import time

reference, zero = (sys.argv[1], 7438), float(sys.argv[2])


def tell_the_time() -> None:
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("", reference[1]))
    while True:
        sent, asker = server.recvfrom(8)
        server.sendto(sent + struct.pack("d", time.time()), asker)


def ask() -> tuple[float, float]:
    """Return the round trip of one question, and this clock's lead by its answer."""
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(1)
        client.sendto(struct.pack("d", time.time()), reference)
        sent, theirs = struct.unpack("dd", client.recv(16))
    now = time.time()
    return now - sent, (now + sent) / 2 - theirs


threading.Thread(target=tell_the_time, daemon=True).start()
while True:
    with contextlib.suppress(OSError):
        trip, lead = min(ask() for _ in range(5))
        print(f"{time.time() - zero:.1f} {lead:.4f} {trip:.4f}", flush=True)
    time.sleep(10)
