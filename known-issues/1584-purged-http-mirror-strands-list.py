#!/usr/bin/env python3
"""A list with sizes, of over 4 GiB (one file is sparse, and never read), is at the main origin and at a plain HTTP mirror. The mirror then purges
the run's files, and answers 404 for them. Both origins are up. Right (D8), as in 0.5.0 and before the fix of 1464: the job commits from the main
origin's sound copy. Unlike in 1466, there is no folder to remove. CONTROL=1 purges nothing."""

from known_lib import *


class Mirror(ArchiveHandler):
    def do_HEAD(self):
        if self.path != "/run/big" or "run/f" not in self.server.files:
            return super().do_HEAD()
        self.send_response(200)
        self.send_header("Content-Length", str(5 << 30))
        self.send_header("ETag", '"1"')
        self.end_headers()


def main():
    with small() as g:
        a, good = g.admin, os.urandom(300_000)
        (g.dir / "archive/run").mkdir()
        (g.dir / "archive/run/f").write_bytes(good)
        with open(g.dir / "archive/run/big", "wb") as big:
            big.truncate(5 << 30)
        mirror = Archive({"run/f": good, "other/g": b"stays"})
        mirror.RequestHandlerClass = Mirror
        add_origin(g, "mirror", mirror.url)
        (g.work / "list").write_text(f"run/big\t{5 << 30}\nrun/f\t300000\nother/g\t5\n")
        a.ok("dataset", "add", "d", "--from", g.work / "list")
        if not CONTROL:
            del mirror.files["run/f"]
        (g.work / "t.yaml").write_text("command: md5sum {input}\njobs: [{inputs: run/f}]\n")
        task, code, out = run(a, "--file", g.work / "t.yaml", timeout="45s")
        if code:
            show(a, "why", task + ".0")
            show(a, "grid", "--check")
            failed(f"with both origins up and a sound copy, the job is {jobs(a, task)[0]['state']} after 15 leases")
        passed("committed") if md5(good) in out[0] else failed("wrong bytes")


case(main)
