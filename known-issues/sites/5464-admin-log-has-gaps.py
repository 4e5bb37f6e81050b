#!/usr/bin/env python3
"""Right: `admin log` has a line for an admin's `forget` and removal of another's outputs (5464), and one site's
changes do not push out another's (5529). With CONTROL=1 the admin bans a user, and the site makes ten changes, not 10,000.
"""

from concurrent.futures import ThreadPoolExecutor

from site_lib import *


def main():
    os.makedirs("archive/run1"), Path("archive/run1/f").write_text("x")
    up(sites=("a", "b"))
    user("alice")
    pilot("h1", "--slots", 1)
    cli("dataset", "add", "run1", "run1")
    task = cli("submit", "--wait", "--", "echo", "result", user="alice")
    shutil.rmtree("archive/run1")
    missing = []
    for words in (
        [("admin", "ban", "alice")] if CONTROL else [("rm", task, "--yes"), ("admin", "forget", "origin-0", "run1")]
    ):
        before = cli("admin", "log")
        cli(*words)
        missing += [" ".join(words[:2])] * (cli("admin", "log") == before)
    cli("admin", "site", "drain", "b", "--join", "@b.token", "--reason", "marker")

    def change(n):
        cli("admin", "site", "drain", "a", "--join", "@a.token", "--host", "wn17", "--reason", f"check {n}")

    count = 10 if CONTROL else 10_000
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(change, range(count)))
    missing += ["site b's drain"] * ("marker" not in cli("admin", "log"))
    judge(not missing, f"the log lacks: {missing}")


case(main)
