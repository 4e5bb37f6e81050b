#!/usr/bin/env python3
"""One origin's archive hangs (a stuck server or mount), and two users each try `dataset add`, as they would.
Right: a third user's large submission and `submit --dry-run`, which need no archive, still go through (C10: slow requests do not keep others from submitting).
CONTROL=1 has the archive refuse connections instead, so that the two listings fail at once."""

from data_lib import *


def case():
    silent = socket.socket()
    silent.bind(("127.0.0.1", 0))
    if not CONTROL:
        silent.listen(64)  # takes connections, and never answers
    with small_grid(pilots=0) as g:
        point(g, g.role("origin")[0], "http://127.0.0.1:%d/" % silent.getsockname()[1])
        ann, bob, eve = g.user("ann"), g.user("bob"), g.user("eve")
        eve.ok(
            "dataset",
            "add",
            "big",
            "--from",
            "-",
            stdin="".join(f"run/f{i:06}.root\t{2 * 10**9 + i}\n" for i in range(150_000)).encode(),
        )
        for user in ann, bob:
            g.others.append(
                subprocess.Popen(
                    ["tess", "dataset", "add", user.name, "run", "--config", user.config],
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
            )
        time.sleep(2)
        refused = []
        for what, words in (
            ("a task of 150,000 jobs", ["--dataset", "big", "--files-per-job", 1, "--", "cat", "{input}"]),
            ("a dry run of one job", ["--dry-run", "--", "true"]),
        ):
            began = time.monotonic()
            reply = eve.once("submit", *words)
            print(f"{what}: exit {reply.code} after {time.monotonic() - began:.0f} s: {reply.err[-200:]}")
            if reply.code == 75:
                refused.append(what)
            elif reply.code != 0:
                broken(reply.err)
        if refused:
            failed("on an idle grid, two listings that wait for an archive kept out " + " and ".join(refused))
        passed("both went through")


main(case)
