#!/usr/bin/env python3
"""A long --checkpoint job is raced, and the racer's machine turns out four times slower. The first attempt stays far ahead, and stores a save each interval.
Then its machine is reclaimed, with notice. Right (P6): the job goes on from its last stored save. CONTROL=1 gives the racer the same speed."""

from regions_lib import *


def main():
    with small(regions=2, slots=6) as g:
        a, desk = g.admin, Desk()
        program = ticker(desk, '(4000 if os.environ["TESS_JOB"] == "0" else 2)')
        if not CONTROL:
            program[-1] = program[-1].replace("sleep(0.2)", 'sleep(0.8 if os.environ["TESS_ATTEMPT"] == "2" else 0.2)')
        task = a.ok(
            "submit", "--count", 8, "--checkpoint", "state", "--save-every", "2s", "--discard-files", "--", *program
        ).text
        until(lambda: len(starts(desk, 0)) >= 2, 90, "the job has a second attempt")
        until(lambda: len(starts(desk, 0)[1][1]) >= 11, 60, "that has run for ten intervals")
        before, tried = starts(desk, 0), attempts(a, task)
        if len(before) != 2 or not tried[1].get("races") or tried[0]["pilot"] == tried[1]["pilot"]:
            broken(f"no race on two machines: {history(a, task, 0)}")
        next(p for p in g.role("pilot") if p.name == tried[0]["pilot"]).signal(signal.SIGTERM)
        until(lambda: len(starts(desk, 0)) >= 3, 40, "the job resumes")
        print(*history(a, task, 0), sep="\n")
        saved, at = before[0][1][-1], starts(desk, 0)[2][1][0]
        text = f"the first attempt had stored a save at tick {saved} (an interval is 10 ticks); the job resumed at tick {at}"
        failed(text) if at < saved - 25 else passed(text)


case(main)
