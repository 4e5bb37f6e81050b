#!/usr/bin/env python3
"""A job on a pilot with --no-namespaces starts a process with setsid and no environment.
The pilot and its tess-sandbox are killed together, and the pilot is started again.
Right: that process has ended. CONTROL=1 kills only the pilot."""

from known_lib import *


def command(pid):
    return subprocess.run(["cat", f"/proc/{pid}/cmdline"], capture_output=True, check=False).stdout


def main():
    with small() as g:
        a, desk, pilot = g.admin, Desk(), g.role("pilot")[0]
        restart(pilot, "--no-namespaces")
        task = a.ok(
            "submit", "--", "sh", "-c", f"setsid env -i sleep 47.5 & {desk.curl}/say/pids/$!/$PPID; sleep 40"
        ).text
        escaped, sandbox = map(int, until(lambda: desk.said("pids"), 40, "the job runs")[0])
        b"tess-sandbox" in command(sandbox) or broken("the job's parent is not the sandbox")
        if not CONTROL:
            pilot.signal(signal.SIGSTOP)
            os.kill(sandbox, signal.SIGKILL)
        pilot.kill()
        a.ok("cancel", task)
        pilot.start()
        time.sleep(6)
        b"47.5" in command(escaped) or passed("it has ended")
        os.kill(escaped, signal.SIGKILL)
        failed("the job's process outlived the pilot, the cancellation and the pilot's next start")


case(main)
