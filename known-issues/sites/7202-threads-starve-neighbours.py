#!/usr/bin/env python3
"""Right: a job that keeps within tess's limit on threads does not make other users' jobs fail, or end its pilot.

The pilot runs under an ordinary account with `ulimit -u 4096`, the default of several distributions. Bob's job starts threads
until it has 4,500 or is refused, and then works on with those. Alice's jobs are plain shell loops. With CONTROL=1 it starts 45.
"""

from site_lib import *

ACCOUNT = 47201  # which nothing else uses
POOL = f"""
import threading, time
threading.stack_size(65536)
for end in [time.time() + 30] * 1:
    while time.time() < end:
        try:
            if threading.active_count() < {45 if CONTROL else 4500}: threading.Thread(target=time.sleep, args=(99,), daemon=True).start()
            else: time.sleep(0.1)
        except RuntimeError: time.sleep(0.05)
print(threading.active_count())"""


def main():
    up()
    user("alice"), user("bob")
    (
        os.mkdir("home"),
        shutil.copy("a.token", "home"),
        subprocess.run(["chown", "-R", f"{ACCOUNT}:{ACCOUNT}", "home"], check=True),
    )
    account = [
        "prlimit",
        "--nproc=4096",
        "setpriv",
        f"--reuid={ACCOUNT}",
        f"--regid={ACCOUNT}",
        "--clear-groups",
        "env",
        f"HOME={os.getcwd()}/home",
        f"TMPDIR={os.getcwd()}/home",
    ]
    one = pilot(
        "h1", "--slots", 4, "--dir", os.path.abspath("home"), before=account, token=os.path.abspath("home/a.token")
    )
    sound = cli(
        "submit",
        "--count",
        2,
        "--",
        "sh",
        "-ec",
        "for i in $(seq 100); do sleep 0.2 | cat; done; echo done",
        user="alice",
    )
    until(lambda: states(sound) == ["running"] * 2, 30, "Alice's jobs run")
    many = cli("submit", "--", "python3", "-c", POOL, user="bob")
    until(lambda: one.poll() is not None or set(states(sound) + states(many)) <= {"committed", "failed"}, 100)
    for task, job in ((sound, 0), (sound, 1), (many, 0)):
        print(
            f"job {task}.{job}: {states(task)[job]}",
            *story(task, job)[:8],
            cli("logs", f"{task}.{job}", check=False).stdout[-200:],
            sep="\n  ",
        )
    print(Path("h1.log").read_text()[:700])
    lost = sum(a["outcome"] not in ("succeeded", "") for job in (0, 1) for a in attempts(sound, job))
    judge(
        one.poll() is None and lost == 0,
        f"Alice's jobs lost {lost} attempts and are {states(sound)}; the pilot {'lives' if one.poll() is None else 'has ended'}",
    )


case(main)
