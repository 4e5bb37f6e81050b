#!/usr/bin/env python3
"""Ann's jobs read 4.4 MB each through a cache of 136 MB, and fill twelve slots. One ends every four leases. Bob's one job reads 28 MB.

Right: room is gathered for Bob's job, which starts after a few of hers have ended (Q17). With CONTROL=1 hers read 4.6 MB, over an eighth of his."""

from known_lib import *


def begun(client, task):
    return sum(s.get("running", 0) + s.get("committed", 0) for s in client.ok("status", task, "--json").rows())


def dataset(g, client, name, files, size):
    (folder := g.dir / "archive" / name).mkdir(parents=True)
    for i in range(files):
        (folder / f"f{i}").write_bytes(os.urandom(size))
    client.ok("dataset", "add", name, name)


def main():
    desk = Desk()
    with small("--caches", 1, "--cache-size", "128MB", lease="2s", slots=12) as g:
        ann, bob = g.user("ann"), g.user("bob")
        dataset(g, ann, "hers", 24, 4_600_000 if CONTROL else 4_400_000)
        dataset(g, bob, "his", 1, 36_000_000)
        job = ["--memory", "64MiB", "--disk", "10MB", "--", "sh", "-c"]
        ann.ok("submit", "--dataset", "hers", "--estimate", "100s", *job, f"ls {{input}}; {desk.curl}/wait/{{job}}")
        until(lambda: len(desk.heard) >= 12, 90, "Ann's jobs fill the slots")
        his = bob.ok("submit", "--dataset", "his", "--estimate", "5s", *job, "ls {input}").text
        time.sleep(8)
        for ended in range(1, 12):
            desk.open(desk.heard[ended - 1][2][0])
            time.sleep(8)
            if begun(bob, his):
                passed(f"Bob's job started after {ended} of Ann's had ended")
        print(bob.once("why", his).text)
        failed(f"{ended} of Ann's jobs have ended and {len(desk.heard) - 12} more have started, but Bob's has not")


case(main)
