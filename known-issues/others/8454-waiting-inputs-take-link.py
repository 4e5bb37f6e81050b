#!/usr/bin/env python3
"""Ann's 200 jobs of an hour need the one machine with a tag, and read 1 MB each over a link of 1 MB/s. Cy's jobs fill the other slots.

Right: Bob, who has used nothing, gets a part of the link, and 5 of his jobs of 1 MB start in 20 leases. With CONTROL=1 Ann has 2 jobs."""

from known_lib import *


def begun(client, task):
    return sum(s.get("running", 0) + s.get("committed", 0) for s in client.ok("status", task, "--json").rows())


def submit(g, client, name, files, size, seconds, *options):
    (folder := g.dir / "archive" / name).mkdir(parents=True)
    for i in range(files):
        (folder / f"f{i}").write_bytes(os.urandom(size))
    client.ok("dataset", "add", name, name)
    return client.ok(
        "submit",
        "--dataset",
        name,
        "--memory",
        "64MiB",
        "--disk",
        "10MB",
        *options,
        "--",
        "sh",
        "-c",
        f"ls {{inputs}}; sleep {seconds}",
    ).text


def main():
    with small(slots=4) as g:
        ann, bob, cy = map(g.user, ("ann", "bob", "cy"))
        layout = g.admin.ok("admin", "layout").text.replace("sites: [r0-s0]", "sites: [r0-s0]\n    link: 1MB/s")
        (g.work / "grid.yaml").write_text(layout + "\n")
        g.admin.ok("admin", "apply", g.work / "grid.yaml")
        add_pilot(
            g, "rare", next((g.dir / "join").glob("*.site")), "--tag", "rare", "--slots", 1, "--reclaimable=false"
        )
        hers = submit(g, ann, "hers", 2 if CONTROL else 200, 1_000_000, 3600, "--require", "rare", "--estimate", "1h")
        until(lambda: begun(ann, hers), 60, "Ann's first job runs")
        cy.ok("submit", "--count", 3000, "--memory", "64MiB", "--disk", "10MB", "--", "sleep", 1)
        time.sleep(5)
        his = submit(g, bob, "his", 30, 1_000_000, 5, "--estimate", "10s")
        until(lambda: begun(bob, his) >= 5, 60)
        (passed if begun(bob, his) >= 5 else failed)(f"{begun(bob, his)} of Bob's 30 jobs have started")


case(main)
