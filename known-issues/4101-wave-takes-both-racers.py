#!/usr/bin/env python3
"""A --checkpoint job crawls on its first machine, and is raced on another. The racer works for ten intervals, and exits 85 with its state after each.
Then one wave reclaims both machines, with notice. Right: the job loses at most two intervals. CONTROL=1 reclaims only the slow one."""

from regions_lib import *


def main():
    with small(regions=2, slots=6) as g:
        a, desk = g.admin, Desk()
        program = ticker(desk, '(400 if os.environ["TESS_JOB"] == "0" else 2)')
        program[-1] = program[-1].replace(
            "i += 1", 'i += os.environ["TESS_JOB"] != "0" or os.environ["TESS_ATTEMPT"] != "1" or bool(stop)'
        )  # one tick an interval
        task = a.ok(
            "submit", "--count", 8, "--checkpoint", "state", "--save-every", "2s", "--discard-files", "--", *program
        ).text
        until(lambda: len(starts(desk, 0)) >= 2, 90, "the job has a second attempt")
        until(lambda: len(starts(desk, 0)[1][1]) >= 11, 40, "that has saved ten times")
        before, tried = starts(desk, 0), attempts(a, task)
        if not CONTROL:
            if tried[0]["pilot"] == tried[1]["pilot"]:
                broken("both attempts are on one machine")
            for p in g.role("pilot"):
                p.signal(signal.SIGTERM)
            until(lambda: not any(p.alive() for p in g.role("pilot")), 40, "both have left")
            restart(g.role("pilot")[0])
            until(lambda: len(starts(desk, 0)) >= 3, 40, "the job resumes")
        else:
            next(p for p in g.role("pilot") if p.name == tried[0]["pilot"]).signal(signal.SIGTERM)
        time.sleep(8)
        saved, (attempt, ticks) = before[1][1][-1], starts(desk, 0)[-1]
        at = ticks[-1] if attempt == before[1][0] else ticks[0]
        print(*history(a, task, 0), sep="\n")
        text = f"the second attempt had written its state at tick {saved}; the job then went on from tick {at}, in attempt {attempt}"
        failed(text) if at < saved - 25 else passed(text)


case(main)
