#!/usr/bin/env python3
"""A dataset from a list with sizes is at the main origin and at an HTTP mirror, and has been read. The mirror gets busy, and takes 3 s for each
request. The list has grown from 500 files to 1,000, and is added again. Right, as in 0.5.0 and before the fix of 1464: the add succeeds,
since a file that the origins do not confirm in time is only taken as new (queue.md). CONTROL=1 leaves the mirror quick."""

from known_lib import *

busy = threading.Event()


class Mirror(ArchiveHandler):
    def do_GET(self):
        time.sleep(3 if busy.is_set() else 0)
        super().do_GET()


def main():
    with small() as g:
        a, files = g.admin, {f"f{i:04}": os.urandom(1000) for i in range(1000)}
        for name, data in files.items():
            (g.dir / "archive" / name).write_bytes(data)
        mirror = Archive(files)
        mirror.RequestHandlerClass = Mirror
        add_origin(g, "mirror", mirror.url)
        lines = [f"{name}\t1000\n" for name in files]
        (g.work / "list").write_text("".join(lines[:500]))
        a.ok("dataset", "add", "d", "--from", g.work / "list")
        run(a, "--dataset", "d", "--files-per-job", 250, "--", "md5sum", "{inputs}", timeout="120s")[1] and broken(
            "the first task"
        )
        if not CONTROL:
            busy.set()
        (g.work / "list").write_text("".join(lines))
        if (reply := show(a, "dataset", "add", "d", "--from", g.work / "list")).code == 0:
            passed("added")
        show(a, "dataset", "show", "d")
        failed(f"the add exited {reply.code} on a sound grid: {reply.err}")


case(main)
