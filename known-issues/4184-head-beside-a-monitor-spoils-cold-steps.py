#!/usr/bin/env python3
"""A slow archive costs only time (C1, C19, D21). There is no fault, and the program has no deadline.

One job streams twelve cold files, from an archive that takes a second to begin each answer. Each step reads its
file to the end, and only then prints the largest number, by `sort | head -1`.
Right: the job commits, and at most one attempt is thrown away. The script has a loop in the background, as one that logs memory does. CONTROL=1 has none."""

from steps_lib import *


def case():
    parts = ["".join(f"{random.randrange(10**8, 10**9)}\n" for _ in range(30000)).encode() for _ in range(12)]
    files = {f"d/{i:02}": part for i, part in enumerate(parts)}
    archive, slow, answer = Archive(files), threading.Event(), ArchiveHandler.do_GET

    def late(handler):
        if slow.is_set() and handler.command == "GET" and handler.path.lstrip("/") in files:
            time.sleep(1)
        answer(handler)

    ArchiveHandler.do_GET = late
    with grid("--regions", 1, "--pilots", 1, "--slots", 1, "--lease", "6s", "--cache-size", "512MB") as g:
        g.serve(archive)
        time.sleep(1)
        g.settle()
        (g.work / "list").write_text(archive.listing("d/"))
        g.admin.ok("dataset", "add", "d", "--from", g.work / "list")
        slow.set()
        script = ("" if CONTROL else "(while sleep 0.5; do :; done) & ") + 'curl -sf "$1" | sort -rn | head -1'
        options = ["--dataset", "d", "--files-per-job", 12, "--stream", "--discard-files"]
        task = g.admin.ok("submit", *options, "--", "sh", "-c", script, "sh", "{input}").text
        reply = g.admin.once("wait", task, "--timeout", "200s")
        tried = Counter(a["outcome"] for a in attempts(g.admin, task + ".0"))
        if reply.code:
            return False, f"wait exited {reply.code}; attempts: {dict(tried)}; {' '.join(reply.err.split())[-400:]}"
        want = [str(max(map(int, data.split()))) for data in parts]
        return g.admin.ok(
            "logs", task, "--stdout"
        ).text.split() == want and tried.total() <= 2, f"committed; attempts: {dict(tried)}"


verdict(case)
