#!/usr/bin/env python3
"""One bad machine fails no task, if there is another (docs/promises.md).

Three sites have one machine each, and every run on one of them exits 1 after a second. Each job has one bad step, which --skip-failed allows for.
Right: the task is done, and leaves out only the bad steps. CONTROL=1 has no bad machine.
"""

from steps_lib import *

JOBS = 8


def case():
    with grid("--regions", 3, "--pilots", 1, "--slots", 1, "--lease", "6s", "--cache-size", "64MB") as g:
        a, pilots = g.admin, g.role("pilot")
        software = g.work / "software"
        software.mkdir()
        (software / "lib").write_text("x")
        g.work.chmod(0o755)
        for p in pilots if CONTROL else pilots[:2]:
            relaunch(p, mount=software)
        time.sleep(1)
        pilots_up(g, 3)
        t = a.ok(
            "submit",
            "--count",
            JOBS,
            "--slices",
            4,
            "--skip-failed",
            JOBS,
            "--output",
            "o",
            "--merge",
            "sh -c 'cat {parts} > {output}'",
            "--",
            "sh",
            "-c",
            f"if cat {software}/lib > /dev/null; then sleep .2; else sleep 1; exit 1; fi; [ {{slice}} != 1 ] && echo {{slice}} > o",
        ).text
        r = a.once("wait", t, "--timeout", "120s")
        if r.code == 75:
            raise Broken("the task did not end")
        for job in a.ok("jobs", t, "--json").rows():
            print(
                f"job {job['job']} {job['state']}:",
                *(
                    ("BAD" if x["pilot"] == pilots[2].name and not CONTROL else "good") + "=" + x["outcome"]
                    for x in attempts(a, f"{t}.{job['job']}")
                ),
                job["reason"][:90],
            )
        status = a.ok("status", t, "--json").rows()[0]
        return (
            r.code == 0 and status["skipped_steps"] == JOBS,
            f"wait exited {r.code}: {status['failed']} of {JOBS} jobs failed, and the others left out {status['skipped_steps']} steps",
        )


verdict(case)
