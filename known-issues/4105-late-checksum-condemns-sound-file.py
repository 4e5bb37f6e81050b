#!/usr/bin/env python3
"""An archive has a sound file. Its first answer to Want-Digest has no checksum, as when that is still being computed. Every later one has the right one.
Right (D2): the job commits. CONTROL=1 gives the checksum the first time too. MODE=403 refuses the first question instead."""

from known_lib import *


class Handler(ArchiveHandler):
    asked = Counter()

    def send_response(self, code, message=None):
        wanted = "Want-Digest" in self.headers and code == 200
        self.asked[self.path] += wanted
        first = wanted and self.asked[self.path] == 1 and not CONTROL
        super().send_response(403 if first and os.environ.get("MODE") == "403" else code)
        if wanted and not first:
            self.send_header("Digest", f"adler32={zlib.adler32(self.server.files[self.path[1:]]):08x}")


def main():
    archive = Archive({"run/a.root": os.urandom(300_000)})
    archive.RequestHandlerClass = Handler
    with small() as g:
        a = g.admin
        point_origin(g, archive.url)
        (g.work / "list").write_text("run/a.root\t300000\n")
        a.ok("dataset", "add", "d", "--from", g.work / "list")
        task, code, out = run(a, "--dataset", "d", "--", "md5sum", "{input}", timeout="40s")
        text = f"the file's adler32 is {zlib.adler32(archive.files['run/a.root']):08x}; wait exits {code}: {[(j['state'], j.get('reason')) for j in jobs(a, task)]}"
        failed(text) if code else passed(text)


case(main)
