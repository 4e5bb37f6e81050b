"""clocks.py REFERENCE ZERO: keeps this machine's clock with that host's, as root. Run it on the reference too.

It prints the night's time, how far this clock is ahead, and the round trip by which that was measured, in seconds.
The first answer sets the clock, so start the night's share after that. Later answers make it run faster or slower.
"""

import contextlib
import ctypes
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
is_set = False
while True:
    with contextlib.suppress(TimeoutError):
        trip, lead = min(ask() for _ in range(20))
        print(f"{time.time() - zero:.1f} {lead:.4f} {trip:.4f}", flush=True)
        if not is_set:
            time.clock_settime(time.CLOCK_REALTIME, time.time() - lead)
        elif trip < 0.03:  # a longer one has waited in a queue, on one way only
            ctypes.CDLL(None).adjtime(struct.pack("ll", *divmod(round(-lead * 0.3e6), 1_000_000)), None)
        is_set = True
    time.sleep(10)
