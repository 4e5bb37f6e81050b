#!/usr/bin/env python3
"""Cy's one job of an hour reads 80 MB through a cache of 128 MB.

Right: Bob's jobs, which read 1 kB each, start on the idle slots. With CONTROL=1 Cy's job reads 56 MB."""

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
    with small("--caches", 1, "--cache-size", "128MB", slots=8) as g:
        bob, cy = g.user("bob"), g.user("cy")
        long = submit(g, cy, "long", 7 if CONTROL else 10, 8_000_000, 3600, "--files-per-job", 10, "--estimate", "1h")
        until(lambda: begun(cy, long), 60, "Cy's job runs")
        his = submit(g, bob, "tiny", 6, 1000, 3600, "--estimate", "1h")
        until(lambda: begun(bob, his) == 6, 45)
        (passed if begun(bob, his) == 6 else failed)(
            f"{begun(bob, his)} of Bob's 6 jobs have started, beside 7 idle slots"
        )


case(main)
