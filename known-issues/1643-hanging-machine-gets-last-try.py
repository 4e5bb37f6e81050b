#!/usr/bin/env python3
"""One bad machine fails no task (C14). On one of two machines every run hangs. Step 2 of each job is bad, which --skip-failed allows for.
Right: all four jobs commit. CONTROL=1 has no bad machine. HOW=plain has sound jobs and no --skip-failed; each fails once, by chance."""

from steps_lib import *

PLAIN = os.environ.get("HOW") == "plain"


def case():
    with grid("--regions", 2, "--pilots", 1, "--slots", 2, "--lease", "6s", "--cache-size", "64MB") as g:
        a, soft = g.admin, g.work / "software"
        soft.mkdir()
        (soft / "lib").write_text("x")
        g.work.chmod(0o755)
        for pilot in g.role("pilot")[: 2 if CONTROL else 1]:
            relaunch(pilot, mount=soft)
        time.sleep(1)
        pilots_up(g, 2)
        program = f"cat {soft}/lib >/dev/null || sleep 1000; sleep .1; "
        if PLAIN:
            options, program = (), program + "[ $TESS_ATTEMPT -ge 3 ]"
        else:
            options, program = ("--slices", 6, "--keep-steps", "--skip-failed", 4), program + "[ {slice} != 2 ]"
        task = a.ok("submit", "--count", 4, "--time", "4s", *options, "--", "sh", "-c", program).text
        if (code := a.once("wait", task, "--timeout", "120s").code) == 75:
            raise Broken("the task did not end")
        for job in range(4):
            print(*(f"{t['pilot']}={t['outcome']}" for t in attempts(a, f"{task}.{job}")))
        done = sum(j["state"] == "committed" for j in a.ok("jobs", task, "--json").rows())
        return done == 4, f"wait exited {code}, and {done} of 4 jobs committed"


verdict(case)
