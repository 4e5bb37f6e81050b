#!/usr/bin/env python3
"""A list with sizes, of over 4 GiB (one file is sparse, and never read), is at the main origin and at a WebDAV mirror that tells no inodes.
The mirror's file is then deleted, and its folder stays. Both origins are up. Right: the job commits from the main origin's sound copy (D8).
CONTROL=1 removes the folder too."""

from known_lib import *


class Mirror(ArchiveHandler):
    def do_PROPFIND(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        here = self.server.root / self.path.strip("/")
        rows = ""
        for path in [here, *(here.iterdir() if here.is_dir() else [])] if here.exists() else []:
            facts = f"<getcontentlength>{path.stat().st_size}</getcontentlength><getetag>1</getetag><resourcetype/>"
            facts = "<resourcetype><collection/></resourcetype>" if path.is_dir() else facts
            href = str(path).removeprefix(str(self.server.root)) or "/"
            rows += f"<response><href>{href}</href><propstat><prop>{facts}</prop>"
            rows += "<status>HTTP/1.1 200 OK</status></propstat></response>"
        body = f'<multistatus xmlns="DAV:">{rows}</multistatus>'.encode()
        self.send_response(207 if rows else 404)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def main():
    with small() as g:
        a, good = g.admin, os.urandom(300_000)
        for root in g.dir / "archive", g.work / "second":
            (root / "run/small").mkdir(parents=True)
            (root / "run/small/f").write_bytes(good)
            with open(root / "run/big", "wb") as big:
                big.truncate(5 << 30)
        mirror = Archive({})
        mirror.RequestHandlerClass, mirror.root = Mirror, g.work / "second"
        add_origin(g, "mirror", mirror.url)
        (g.work / "list").write_text(f"run/big\t{5 << 30}\nrun/small/f\t300000\n")
        a.ok("dataset", "add", "d", "--from", g.work / "list")
        (g.work / "second/run/small/f").unlink()
        if CONTROL:
            (g.work / "second/run/small").rmdir()
        a.ok("dataset", "add", "e", "run/small/f")
        task, code, out = run(a, "--dataset", "e", "--", "md5sum", "{input}", timeout="45s")
        if code:
            show(a, "grid", "--check")
            failed(f"with both origins up and a sound copy, the job is {jobs(a, task)[0]['state']} after 15 leases")
        passed("committed") if md5(good) in out[0] else failed("wrong bytes")


case(main)
