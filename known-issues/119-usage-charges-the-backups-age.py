#!/usr/bin/env python3
"""A job of 4 cores runs for 3 s, and a backup is taken meanwhile. The machine is then idle for 30 s, and the backup is restored.
Right: `usage` charges about the time that it ran, and `usage --host --at` does not place it on the host when the host was idle.
CONTROL=1 takes the backup after the job has ended."""

from operator_lib import *


def case():
    with grid("--regions", 1, "--pilots", 1, "--slots", 4, "--lease", "3s", "--caches", 1) as g:
        a, alice = g.admin, g.user("alice")
        task = alice.ok("submit", "--cores", 4, "--", "sleep", 3).text
        assert until(lambda: alice.ok("status", task, "--json").rows()[0]["running"], 20, 0.05)
        if CONTROL:
            alice.ok("wait", task)
        a.ok("admin", "backup", g.work / "backup")
        alice.ok("wait", task)
        time.sleep(20)
        idle = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        time.sleep(10)  # all this stands for a day
        restore(g, g.work / "backup")
        assert check(g)[0]
        alice.ok("wait", task)
        row = next(r for r in show(a, "usage", "--by", "user", "--json").rows() if r["name"] == "alice")
        there = show(a, "usage", "--host", socket.gethostname(), "--site", "r0-s0", "--at", idle)
        assert there.code == 0
        wrong = []
        if row["lost_s"] > 4 * 10:
            wrong.append(f"alice is charged {row['lost_s']:.0f} lost core-seconds for an attempt that used 12")
        if "alice" in there.text:
            wrong.append("`usage --host --at` names her job at a time 20 s after it had ended")
        if wrong:
            raise Bug("; ".join(wrong))
        return f"{row['lost_s']:.0f} lost core-seconds, and nobody on the idle host"


main(case)
