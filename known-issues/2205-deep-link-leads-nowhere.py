#!/usr/bin/env python3
"""A pilot has --mount DATA, and its --dir inside that. The site makes DATA/v2, swaps DATA/exp/calib -> ../v1 for ../v2, and removes v1.
The host always has 3 lines there. Right: a running job finds them, or runs again. CONTROL=1: --dir is elsewhere."""

from known_lib import *


def main():
    with small(pilots=0) as g:
        (
            g.work.chmod(0o755),
            (data := g.work / "data").mkdir(),
            (data / "v1").mkdir(),
            (data / "exp").mkdir(),
            (data / "exp/notes").touch(),
        )
        (data / "v1/bad-runs").write_text("1\n2\n3\n"), (data / "exp/calib").symlink_to("../v1")
        desk = Desk()
        add_pilot(
            g,
            "p",
            next((g.dir / "join").glob("*.site")),
            "--mount",
            data,
            "--dir",
            (g.work if CONTROL else data) / "tess",
            "--slots",
            1,
        )
        task = g.admin.ok(
            "submit", "--", "sh", "-c", f"{desk.curl}/wait/go; cat {data}/exp/calib/bad-runs | wc -l"
        ).text
        until(lambda: desk.waiting("go"), 60, "the job runs")
        subprocess.run(
            "cp -r v1 v2 && ln -s ../v2 new && mv -T new exp/calib && rm -r v1", shell=True, check=True, cwd=data
        )
        desk.open("go"), g.admin.ok("wait", task, "--timeout", "40s")
        seen = g.admin.ok("logs", task, "--stdout").text
        (passed if seen == "3" else failed)(f"the job committed having found {seen} of 3 lines")


case(main)
