#!/usr/bin/env python3
"""A running job's 55 MB input is pinned in a 64 MB cache. Six readers read another file, of 40 MB, one after another. Right: the origin sends it at most twice; they may wait.
CONTROL=1 lets the job end first."""

from known_lib import *


def main():
    with small("--caches", 1, "--cache-size", "64MB") as g:
        a, desk, size = g.admin, Desk(), 40_000_000
        for name, n in ("pinned", 55_000_000), ("hot", size):
            (g.dir / "archive" / name).write_bytes(os.urandom(n))
            a.ok("dataset", "add", name, name)
        task = a.ok("submit", "--dataset", "pinned", "--", "sh", "-c", f"{desk.curl}/wait/go; wc -c {{input}}").text
        until(lambda: desk.waiting("go"), 40, "the job runs")
        if CONTROL:
            desk.open("go")
            a.ok("wait", task)

        def sent():
            connection = a.connect(g.role("origin")[0].address, 10, "origin")
            connection.request("GET", "/metrics")
            return sum(
                float(v)
                for v in re.findall(
                    r"^tess_origin_sent_bytes_total\S* (\S+)$", connection.getresponse().read().decode(), re.M
                )
            )

        before = sent()
        for _ in range(6):
            if a.once("cat", "hot", "hot", "--region", "r0", timeout=40).code:
                break
        times = (sent() - before) / size
        (failed if times > 2 else passed)(f"for 6 readers the origin sent the file {times:.2f} times")


case(main)
