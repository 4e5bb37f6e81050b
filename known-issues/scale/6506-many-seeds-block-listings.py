#!/usr/bin/env python3
"""Ann has one job of 10,000 files and 10,000 slices with {seed}, which the limits allow, and looks at it with `tess jobs` and `tess show` in two
terminals, giving up after 5 s. Right: Bob's `tess status` then answers within 5 s, and so does Ann's `tess jobs` within its 30 s.
CONTROL=1 leaves out {seed}. It is for a leader of four cores."""

from scale_lib import *

os.environ["GOMAXPROCS"] = "4"


def main():
    with grid() as g:
        ann, bob = g.user("ann"), g.user("bob")
        folder = g.dir / "archive" / "d"
        folder.mkdir(parents=True)
        for i in range(10_000):
            (folder / f"f{i}").write_text(str(i))
        ann.ok("dataset", "add", "d", "d")
        bob.probe(30) or broken("the grid runs nothing")
        task = ann.ok(
            "submit",
            "--dataset",
            "d",
            "--files-per-job",
            10_000,
            "--slices",
            10_000,
            "--require",
            "absent",
            "--",
            "echo",
            "{input}",
            "{slice}",
            *([] if CONTROL else ["{seed}"]),
        )
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda verb: ann.run(verb, task, timeout=5), ["jobs", "show"]))
        began = time.monotonic()
        code = bob.show("status")
        took = time.monotonic() - began
        until(lambda: bob.run("status", timeout=5)[0] == 0, 150)
        blocked = time.monotonic() - began
        own = ann.show("jobs", task)
        (failed if took > 5 or code or own else passed)(
            f"after Ann's commands had ended, Bob's `tess status` exited {code} in {took:.1f} s, and answered after {blocked:.0f} s; "
            f"Ann's `tess jobs` exited {own}; the leader's peak was {g.memory()['matchmaker']} MiB"
        )


case(main)
