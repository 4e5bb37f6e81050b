#!/usr/bin/env python3
"""A pilot has --mount DATA --dir DATA/tess. DATA/eos is a FUSE disk on which no pilot has ever worked, and which no job touches. It hangs.
Right (bug 1623): 20 empty jobs end within 30 s, and leave no heap of processes. CONTROL=1: it answers EIO. Needs root."""

import ctypes
import errno

from known_lib import *
from steps_lib import family

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
libc = ctypes.CDLL(None)
ERRNO = errno.EIO if CONTROL else 0
DAEMON = """
import os, struct, sys
fd, error = map(int, sys.argv[1:])
while True:
    _, op, unique = struct.unpack_from("<IIQ", os.read(fd, 1 << 21))
    if op == 26:  # INIT
        body = struct.pack("<IIIIHHI", 7, 31, 0, 1 << 18, 0, 0, 4096).ljust(64, b"\\0")
        os.write(fd, struct.pack("<IiQ", 16 + len(body), 0, unique) + body)
    elif error and op not in (2, 36, 42):  # these take no answer
        os.write(fd, struct.pack("<IiQ", 16, -error, unique))
"""


def main():
    with small(pilots=0) as g:
        a, data = g.admin, g.work / "data"
        g.work.chmod(0o755), (disk := data / "eos").mkdir(parents=True)
        pilot = add_pilot(
            g, "p", next((g.dir / "join").glob("*.site")), "--mount", data, "--dir", data / "tess", "--slots", 1
        )
        run(a, "--", "true")[1] == 0 or broken(log_of(g, pilot))
        fuse = os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0,allow_other".encode()
        libc.mount(b"odd", bytes(disk), b"fuse", 0, options) and broken("cannot mount")
        daemon = subprocess.Popen([sys.executable, "-c", DAEMON, str(fuse), str(ERRNO)], pass_fds=[fuse])
        try:
            _, code, done = run(g.user("alice"), "--count", 20, "--estimate", "1s", "--", "true", timeout="30s")
            left = len(list(family(pilot.pid)))
            (failed if code or left > 6 else passed)(
                f"{len(done)} of 20 jobs ended, and the pilot of one slot has {left} processes"
            )
        finally:
            daemon.kill(), daemon.wait(), os.close(fuse), libc.umount2(bytes(disk), 2)


case(main)
