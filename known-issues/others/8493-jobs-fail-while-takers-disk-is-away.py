#!/usr/bin/env python3
"""The archive has moved from origin-0 to b, by the manual. A disk of b is away for 20 s.
Right: jobs wait for it. CONTROL=1 takes the disk from origin-0, with no move."""

from known_lib import *


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    with small() as g:
        a, first, b = g.admin, g.role("origin")[0], g.work / "b"
        archive = Path(first.argv[first.argv.index("--archive") + 1])
        for top in archive, b:
            write(top / "other", "x")
            write(top / "disk/f", "good")
        a.ok("dataset", "add", "d", "disk/")
        until(lambda: "100" in a.ok("dataset", "show", "d").text, 30, "the file is hashed")
        if not CONTROL:
            add_origin(g, "b", b)
            retire(g, first) or broken("the move failed")
            archive = b
        (archive / "disk").rename(g.work / "away")
        task = a.ok("submit", "--dataset", "d", "--", "cat", "{input}").text
        a.once("wait", task, "--timeout", "20s")
        show(a, "grid", "--check")
        (g.work / "away").rename(archive / "disk")
        if not a.once("wait", task, "--timeout", "40s").code:
            passed("the job waited")
        failed(f"the job is {jobs(a, task)[0]['state']}: {a.once('why', task).text}")


case(main)
