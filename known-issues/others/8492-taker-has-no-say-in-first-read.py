#!/usr/bin/env python3
"""An unread file has moved from origin-0 to b, by the manual. A damaged mirror joins and is read while the disk of b is away.
Right: once the disk is back, `get` refuses the result. CONTROL=1 leaves the disk in place."""

from known_lib import *


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    with small(lease="2s") as g:
        a, first, b, c = g.admin, g.role("origin")[0], g.work / "b", g.work / "c"
        archive = Path(first.argv[first.argv.index("--archive") + 1])
        for top in archive, b, c:
            write(top / "other", "x")
        write(archive / "disk/f", "good")
        write(c / "disk/f", "goof")
        restart(first, "--hash-ahead=false")  # the default for S3, and stands for a backlog of hashing
        a.ok("dataset", "add", "d", "disk/")
        second = add_origin(g, "b", b)
        restart(second, "--hash-ahead=false")
        write(b / "disk/f", "good")
        retire(g, first) or broken("the move failed")
        if not CONTROL:
            (b / "disk").rename(g.work / "away")
        add_origin(g, "c", c)
        second.kill()
        second.argv.pop()
        second.start()
        time.sleep(3)
        task = a.ok("submit", "--dataset", "d", "--", "cat", "{input}").text
        a.once("wait", task, "--timeout", "10s")
        time.sleep(8)
        if not CONTROL:
            (g.work / "away").rename(b / "disk")
        time.sleep(30)
        if show(a, "wait", task, "--timeout", "1s").code or show(a, "get", task, g.work / "got").code:
            passed("no result is given")
        if (said := a.ok("logs", f"{task}.0", "--stdout").text) == "good":
            passed("the job read the sound copy")
        failed(f"`get` gives a job that read {said!r}; the sound origin could be removed: {retire(g, second, 5)}")


case(main)
