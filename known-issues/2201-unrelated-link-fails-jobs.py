#!/usr/bin/env python3
"""A pilot has --mount DATA --dir DATA/tess. The site points DATA/latest at its newest run every 5 s, and removes nothing. A job of 12 s
reads nothing in DATA. Right: it commits.
HOW=above: --mount is of the folder above DATA. HOW=token: --dir is elsewhere, and the @token lies in DATA. CONTROL=1: the link stays."""

from known_lib import *

HOW = os.environ.get("HOW")


def main():
    with small(pilots=0) as g:
        a, data = g.admin, g.work / "site/data"
        g.work.chmod(0o755), data.mkdir(parents=True)
        for n in range(100):
            (data / f"run{n}").mkdir(), (data / f"run{n}/log").touch()
        (data / "latest").symlink_to("run0")
        token = next((g.dir / "join").glob("*.site"))
        if HOW == "token":
            token = shutil.copy(token, data / "token")
        add_pilot(
            g,
            "p",
            token,
            "--mount",
            data.parent if HOW == "above" else data,
            "--dir",
            (g.work if HOW == "token" else data) / "tess",
            "--slots",
            1,
        )
        task, swaps = a.ok("submit", "--", "sleep", "12").text, 0
        end = time.time() + 45
        while time.time() < end and jobs(a, task)[0]["state"] not in ("committed", "failed", "held"):
            time.sleep(5)
            if not CONTROL:
                swaps += 1
                (data / "new").symlink_to(f"run{swaps}"), os.rename(data / "new", data / "latest")
        job = jobs(a, task)[0]
        (passed if job["state"] == "committed" else failed)(
            f"{job['state']} after {len(attempts(a, task))} attempts and {swaps} swaps: {a.once('why', task).text}"
        )


case(main)
