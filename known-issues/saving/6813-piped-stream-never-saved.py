#!/usr/bin/env python3
"""Right: with --auto-save, "pipelines, --stream and long steps all work", so `curl {input} | program` goes on from a save after a reclaim.

With CONTROL=1 the input is a path, and the pipeline starts with cat.
"""

from saving_lib import *


def body():
    with Grid(lease="3s") as g:
        (g.dir / "archive/big").write_bytes(os.urandom(1 << 20) * 90)
        g.ok("dataset", "add", "big", "big")
        first = g.pilot("--notice", "6s")
        form, reader = ([], "cat") if CONTROL else (["--stream=http"], "curl -s")
        analysis = "(for i in $(seq 40); do head -c 2000000 | md5sum; echo item $i; sleep 1; done; cat | md5sum)"
        task = g.ok(
            "submit",
            "--auto-save",
            "--save-every",
            "3s",
            "--dataset",
            "big",
            *form,
            "--",
            "sh",
            "-c",
            reader + " {input} | " + analysis,
        )
        until(lambda: "item 18\n" in g.printed(task), 90, "the job has run for 18 s")
        first.reclaim()
        g.pilot()
        until(lambda: g.ended(task), 120, "the job has ended", 1)
        before, after = (a["usage"] for a in g.attempts(task)[-2:])
        if after["resumed_s"] < 10:
            failed(
                f"the reclaim cost all {before['wall_s']:.0f} s of the job, which has {before['saves']} saves: {before['declined']}"
            )
        passed(f"the job went on from {after['resumed_s']:.0f} s")


case(body)
