#!/usr/bin/env python3
"""Two origins hold the same files. One's archive is down behind a proxy that answers 504 after 20 s. The region's link carries 10 MB/s, and the lease is the default.
Right: the sick origin is replaced by the other (D8), so 120 MB arrive in 12 s plus a timeout or two; the script allows 120 s.
CONTROL=1 has the 504 come at once."""

import random

from data_lib import *


class Sick(common.ArchiveHandler):
    def do_GET(self):
        time.sleep(0 if CONTROL else 20)
        self.send_error(504)


def case():
    data = {f"run/f{i}.root": random.randbytes(30_000_000) for i in range(4)}
    sick, good = common.Archive(data), common.Archive(data)
    sick.RequestHandlerClass = Sick
    with small_grid("--cache-size", "1GB", "--caches", 1, lease="60s") as g:
        point(g, g.role("origin")[0], sick.url)
        log = g.work / "sent.jsonl"
        add_origin(g, "origin-b", good.url, "--access-log", log)
        write(
            g.work / "grid.yaml",
            g.admin.ok("admin", "layout").text.replace(f"- name: {g.region}", f"- name: {g.region}\n    link: 10MB/s")
            + "\n",
        )
        g.admin.ok("admin", "apply", g.work / "grid.yaml")
        g.admin.ok("dataset", "add", "d", "--from", "-", stdin=good.listing("run").encode())
        began = time.monotonic()
        code, printed, _ = finish(g, submit(g, "d", "md5sum", "{input}"), 120)
        sent = {
            path: sum(row["length"] for row in map(json.loads, log.read_text().splitlines()) if row["path"] == path)
            // 10**6
            for path in data
        }
        if code != 0:
            failed(
                f"after 120 s, {len(printed)} of 4 jobs have committed; the good origin was asked for only these MB of each 30: {sent}"
            )
        passed(f"done in {time.monotonic() - began:.0f} s")


main(case)
