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
