#!/usr/bin/env python3
# Right: a --save-signal program that is slow to start (3.6 s, with saves every 4 s) and whose state is slow to send (about 2 s)
# is started once, waits for its saves, and does its 8 s of work within 70 s. The caches are slowed by short pauses.
# CONTROL=1 leaves the caches at full speed.
import ctypes
import os
import signal
import threading
import time
from pathlib import Path

import python_lib as lib

PROGRAM = """
import os, signal, sys, time
asked = []
for s in signal.SIGUSR1, signal.SIGTERM:
    signal.signal(s, lambda n, _: asked.append(n))
n = int(open("state", "rb").read(8)) if os.path.exists("state") else 0
print("start at event", n, flush=True)
time.sleep(3.6)  # it loads its geometry
while n < 160:
    time.sleep(0.05)
    n += 1
    if asked:
        with open("new", "wb") as f:
            f.write(b"%8d" % n + os.urandom(28 << 20))
        os.rename("new", "state")
        if asked.pop() == signal.SIGTERM:
            sys.exit(85)
open("out", "w").write(str(n))
"""


def caches():
    mine = os.path.join(os.getcwd(), "grid", "nodes", "r0-cache").encode()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            words = Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")
        except OSError:
            continue
        if words[1:2] == [b"cache"] and any(word.startswith(mine) for word in words):
            yield os.open(f"/proc/{pid}", os.O_DIRECTORY)  # a handle, so that a reused id is never signalled


def slow(handles, over):
    while not over.is_set():
        for which, pause in (signal.SIGSTOP, 0.5), (signal.SIGCONT, 0.005):
            for handle in handles:
                ctypes.CDLL(None).syscall(424, handle, int(which), None, 0)  # pidfd_send_signal
            time.sleep(pause)


def case():
    Path("p.py").write_text(PROGRAM)
    over = threading.Event()
    brake = threading.Thread(target=slow, args=([] if lib.CONTROL else list(caches()), over))
    brake.start()
    began = time.time()
    try:
        task = lib.cli(
            "submit",
            "--send",
            "p.py",
            "--checkpoint",
            "state",
            "--save-signal",
            "USR1",
            "--save-every",
            "4s",
            "--output",
            "out",
            "--",
            lib.sys.executable,
            "p.py",
        ).stdout.strip()
        code = lib.cli("wait", task, "--timeout", "70s", check=False).returncode
    finally:
        over.set()
        brake.join()
    took = time.time() - began
    if code == 75:
        lib.cli("wait", task, "--timeout", "30s", check=False)  # at full speed, to get its log
    starts = [
        line.split()[-1]
        for line in lib.cli("logs", f"{task}.0", check=False).stdout.splitlines()
        if line.startswith("start")
    ]
    if code == 75:
        raise lib.Bug(f"unfinished after {took:.0f} s; of 160 events, it started at {' '.join(starts)}")
    if code:
        raise RuntimeError(lib.cli("why", task).stdout)
    return f"done in {took:.0f} s; it started at events {' '.join(starts)}"


lib.run(case)
