#!/usr/bin/env python3
"""A job of 8 slices runs in pieces, and 7 finish. The region's caches are paused for 3 leases, with whole disks, while the last one ends.
Right: no finished slice runs again. HOW=replace instead replaces the caches' disks one at a time, with `grid --check` in between.
HOW=retire adds new caches and retires the old: drain, `grid --check`, remove. CONTROL=1 leaves the caches alone."""

from known_lib import *


def main():
    with small(slots=8) as g:
        a, desk = g.admin, Desk()
        task = a.ok(
            "submit",
            "--slices",
            8,
            "--estimate",
            "10m",
            "--output",
            "o",
            "--merge",
            "sh -c 'cat {parts} > {output}'",
            "--",
            "sh",
            "-c",
            f"{desk.curl}/say/run/{{slice}}; sleep 3; [ {{slice}} != 7 ] || {desk.curl}/wait/go; echo {{slice}} > o",
        ).text
        finished = lambda: [t for t in attempts(a, task) if t["outcome"] == "piece_done"]
        until(lambda: desk.waiting("go") and len(finished()) >= 3, 60, "pieces finish", 1)
        time.sleep(3)
        print(a.ok("show", f"{task}.0").text)
        caches = [] if CONTROL else g.role("cache")
        if os.environ.get("HOW") == "retire":
            for i, cache in enumerate(caches):
                add_cache(g, f"new-{i}", "r0", "2GiB")
                retire(g, cache) or passed("the old caches cannot be retired yet")
            desk.open("go")
        elif os.environ.get("HOW") == "replace":
            for cache in caches:
                cache.kill()
                cache.wipe()
                cache.start()
                time.sleep(15)
                g.settle()
            desk.open("go")
        else:
            for cache in caches:
                cache.signal(signal.SIGSTOP)
            desk.open("go")
            time.sleep(float(os.environ.get("PAUSE", 9)))
            for cache in caches:
                cache.signal(signal.SIGCONT)
        a.once("wait", task, "--timeout", "90s").code == 0 or broken(str(jobs(a, task)))
        print(a.ok("show", f"{task}.0").text)
        again = [s for s, n in Counter(w[0] for w in desk.said("run")).items() if n > 1 and s != "7"]
        failed(f"{len(again)} of 7 finished slices ran again") if again else passed("each finished slice ran once")


case(main)
