#!/usr/bin/env python3
"""A pilot's disk is full for 10 ms, between two looks of the sandbox, while the pilot is paused.
A job's write fails, and the program exits 0. Right: its output is whole. CONTROL=1 leaves the disk to the pilot."""

from known_lib import *


def main():
    with small() as g:
        a, (pilot,) = g.admin, g.role("pilot")
        user = [] if os.getuid() == 0 else ["--map-root-user"]
        pilot.kill()
        mount = 'mount -t tmpfs -o size=40m tmpfs "$0" && exec "$@"'
        pilot.argv = ["unshare", *user, "--mount", "sh", "-c", mount, str(pilot.dir), *pilot.argv, "--disk", "35MB"]
        pilot.start()
        write = "echo started; for i in $(seq 500); do head -c 4096 /dev/zero >>out; sleep 0.002; done; true"
        task = a.ok("submit", "--disk", "15MB", "--output", "out", "--", "sh", "-c", write).text
        until(lambda: "started" in a.once("logs", task).text, 30, "the job starts", 0.05)
        other = os.open(f"/proc/{pilot.pid}/root{pilot.dir}/other", os.O_CREAT | os.O_WRONLY)
        os.posix_fallocate(other, 0, 30_000_000)
        if not CONTROL:
            pilot.signal(signal.SIGSTOP)
            os.pwrite(other, bytes(20_000_000), 30_000_000)  # as much as fits
            time.sleep(0.01)
        os.ftruncate(other, 0)
        pilot.signal(signal.SIGCONT)
        a.ok("wait", task, "--timeout", "60s")
        a.ok("get", task, g.work / "out")
        size = (g.work / "out/0/out").stat().st_size
        passed("the output is whole") if size == 500 * 4096 else failed(f"{size} of {500 * 4096} bytes committed")


case(main)
