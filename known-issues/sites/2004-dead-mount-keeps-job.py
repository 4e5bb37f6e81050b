#!/usr/bin/env python3
"""Right: a job that hangs on a dead disk of its machine is handed back within max_wait (here 15 s), and commits elsewhere (2004).

The pilot has --mount sw, and the network's disk is mounted at sw/calib, as with /cvmfs or /nfs. Its server stops during a job.
Another machine, whose disk is sound, then joins. With CONTROL=1 the pilot names sw/calib itself.
"""

from site_lib import *


def main():
    up()
    setting("max_wait", "15s")
    os.makedirs("server"), os.makedirs("sw/calib"), Path("server/gains").write_text("1.02")
    near = os.path.abspath("sw/calib")
    server = start("bindfs", "bindfs", "-f", "server", near)
    cleanups.append(lambda: subprocess.run(["umount", "-l", near], capture_output=True))
    until(lambda: os.path.exists(near + "/gains"), 10, "it is mounted")
    pilot("h1", "--slots", 1, "--mount", near if CONTROL else os.path.abspath("sw"))
    task = cli("submit", "--", "sh", "-c", f"sleep 6; cat {near}/gains")
    until(lambda: states(task) == ["running"], 30, "it runs")
    time.sleep(1)
    sound = ["unshare", "-m", "sh", "-c", f'umount -l {near} && mount --bind server {near} && exec "$@"', "-"]
    pilot("h2", "--slots", 1, "--mount", near, before=sound)
    server.send_signal(signal.SIGSTOP)
    wait(task, 120)
    state, told = states(task)[0], story(task)
    show("why", task), show("grid", "--check")
    server.send_signal(signal.SIGCONT)
    judge(state == "committed", f"120 s after the disk died the job is {state}: {told}")


case(main)
