#!/usr/bin/env python3
"""A dataset of over 4 GiB (one file is sparse, and never read) is at a main origin and at a mirror whose server tells adler32s.
Before any job reads f, it is replaced at the main origin, and added again from a list with sizes while both are up. The main origin then goes down.
Right (C20, bug 1463): the new version's job waits, or gets the new bytes. CONTROL=1 has a mirror that tells no checksums.
HOW=first replaces f before it is first added, by path, in a small dataset: the add itself then reads both copies and finds them to differ."""

from known_lib import *

FIRST = os.environ.get("HOW") == "first"


class Mirror(ArchiveHandler):
    def do_HEAD(self):
        if self.path != "/big":
            return super().do_HEAD()
        self.send_response(200)
        self.send_header("Content-Length", str(5 << 30))
        self.send_header("ETag", '"1"')
        self.end_headers()

    def end_headers(self):
        data = self.server.files.get(self.path.lstrip("/"))
        if data and not CONTROL and self.headers.get("Want-Digest"):
            self.send_header("Digest", f"adler32={zlib.adler32(data):08x}")
        super().end_headers()


def main():
    with small() as g:
        a, old, new, first = g.admin, os.urandom(300_000), os.urandom(300_000), g.role("origin")[0]
        (g.dir / "archive/f").write_bytes(old)
        with open(g.dir / "archive/big", "wb") as big:
            big.truncate(5 << 30)
        mirror = Archive({"f": old})
        mirror.RequestHandlerClass = Mirror
        add_origin(g, "mirror", mirror.url)
        if not FIRST:
            (g.work / "all").write_text(f"big\t{5 << 30}\nf\t300000\n")
            a.ok("dataset", "add", "d", "--from", g.work / "all")
        (g.dir / "archive/new").write_bytes(new)
        (g.dir / "archive/new").rename(g.dir / "archive/f")
        (g.work / "list").write_text("f\t300000\n")
        show(a, "dataset", "add", "e", *(["f"] if FIRST else ["--from", g.work / "list"])).code and broken("the add")
        first.kill()
        _, _, out = run(a, "--dataset", "e", "--", "md5sum", "{input}", timeout="20s")
        if out and md5(old) in out[0]:
            first.start()
            time.sleep(6)
            show(a, "grid", "--check")
            failed("a job over the file as it was added after the change committed the old bytes")
        passed("no old bytes")


case(main)
