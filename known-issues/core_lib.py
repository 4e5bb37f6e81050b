"""Adds to stress_lib: a wrong clock for one process, and files whose reads hang or fail. Needs root and x86-64.

The machine's clock is never touched: skew() changes what one child's own copy of the vDSO answers for CLOCK_REALTIME."""

from __future__ import annotations

import ctypes
import errno
import os
import re
import select
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

from history_lib import ip
from stress_lib import CONTROL, Grid, Host, isolate, until, verdict

DAY = 86400
libc = ctypes.CDLL(None, use_errno=True)


def _vdso(pid: object) -> tuple[int, int]:
    m = re.search(r"^(\w+)-(\w+) .*\[vdso\]", Path(f"/proc/{pid}/maps").read_text(), re.M)
    return int(m[1], 16), int(m[2], 16)


def skew(host: Host, seconds: int) -> None:
    """From now on the host's present process finds the time of day off by so much. Its monotonic clock is unchanged, as after a step."""
    until(lambda: not host.alive() or os.readlink(f"/proc/{host.child.pid}/exe").endswith("tess"), 10, "it runs", 0.001)
    if not host.alive():
        return
    entry = (
        ctypes.cast(ctypes.CDLL("linux-vdso.so.1").__getattr__("__vdso_clock_gettime"), ctypes.c_void_p).value
        - _vdso("self")[0]
    )
    start, end = _vdso(host.child.pid)
    stub = end - 64
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz +7; add qword [rsi], seconds; ret
    code = b"\xb8\xe4\0\0\0\x0f\x05\x85\xff\x75\x07\x48\x81\x06" + struct.pack("<i", int(seconds)) + b"\xc3"
    stopped = ") T" in Path(f"/proc/{host.child.pid}/stat").read_text()
    host.signal(signal.SIGSTOP)
    time.sleep(0.05)
    with open(f"/proc/{host.child.pid}/mem", "r+b", buffering=0) as mem:
        for at, data in ((stub, code), (start + entry, b"\xe9" + struct.pack("<i", stub - (start + entry + 5)))):
            mem.seek(at)
            mem.write(data)
    if not stopped:
        host.signal(signal.SIGCONT)


class BadReads:
    """Every read of a file on one of the grid's own disks waits until close(), or fails. Writes go on."""

    def __init__(self, folder: Path, fail: bool = False, only: str = "", on: bool = True) -> None:
        """It reaches only files that are opened from now on. With on=False, set .on later."""
        assert os.path.ismount(folder)
        self.on = on
        self.fd, self.met, self.over = libc.fanotify_init(0x8 | 0x1, os.O_RDONLY), 0, False
        if (
            self.fd < 0 or libc.fanotify_mark(self.fd, 0x1 | 0x100, ctypes.c_uint64(0x20000), -100, bytes(folder)) < 0
        ):  # FAN_ACCESS_PERM, on its file system
            raise OSError(ctypes.get_errno(), "fanotify")
        self.thread = threading.Thread(target=self.serve, args=(fail, only), daemon=True)
        self.thread.start()

    def serve(self, fail: bool, only: str) -> None:
        held = []
        while not self.over:
            data = os.read(self.fd, 24 * 64) if select.select([self.fd], [], [], 0.05)[0] else b""
            for *_, fd, _pid in struct.iter_unpack("<IBBHQii", data):
                name = os.readlink(f"/proc/self/fd/{fd}")
                bad = self.on and not os.path.isdir(name) and bool(re.search(only, name))
                self.met += bad
                if bad and not fail:
                    held.append(fd)
                    continue
                os.write(
                    self.fd, struct.pack("<iI", fd, 2 | errno.EIO << 24 if bad else 1)
                )  # FAN_DENY with an error of our choice needs Linux 6.14
                os.close(fd)
        for fd in (self.fd, *held):
            os.close(fd)

    def close(self) -> None:
        self.over = True
        self.thread.join()


def lose_large_packets(host: Host) -> None:
    """Packets of over 1,400 bytes to and from one host vanish, with no ICMP message: the usual black hole after a change of route or tunnel."""
    n = host.ip.split(".")[-1]
    subprocess.run(
        ["ip", "rule", "add", "pref", "31000", "iif", "lo", "ipproto", "icmp", "blackhole"], capture_output=True
    )
    ip("link set eth0 gso_max_segs 1", pid=host.holder.pid)
    ip(f"link set h{n} mtu 1400")


def pass_large_packets(host: Host) -> None:
    ip(f"link set h{host.ip.split('.')[-1]} mtu 1500")
