#!/usr/bin/env python3
"""Right: a job gets one version of a file, or waits. It never gets a mixture of two.

Two servers take turns behind a front that gives at most 1 MiB an answer. Their copies differ, but have one size and one date, and so
the same ETag of nginx's kind. The list has no checksum. CONTROL=1 gives the copies different dates."""

from links_lib import *

SIZE, WRITTEN = 4 * MB, 1_700_000_000
VERSIONS = [random.Random(v).randbytes(SIZE) for v in (0, 1)]


class Front(Handler):
    turn = 0

    def do_GET(self):
        if self.path != "/d/f00000":
            return super().do_GET()
        version, first, last = Front.turn % 2 * (self.command == "GET"), 0, SIZE - 1
        Front.turn += self.command == "GET"
        if asked := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            first, last = int(asked[1]), min(int(asked[2] or last), last, int(asked[1]) + MB - 1)
        self.send_response(206 if asked else 200)
        if asked:
            self.send_header("Content-Range", f"bytes {first}-{last}/{SIZE}")
        written = WRITTEN + version * CONTROL
        self.send_header("Content-Length", str(last - first + 1))
        self.send_header("ETag", f'"{written:x}-{SIZE:x}"')
        self.send_header("Last-Modified", self.date_time_string(written))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(VERSIONS[version][first : last + 1])


def main():
    with Grid() as g:
        names = g.archive.make("d", 1, SIZE)
        g.archive.RequestHandlerClass = Front
        g.serve()
        g.dataset("d", names, adler=False)
        task = g.submit("--dataset", "d", "--", "md5sum", "{inputs}")
        until(lambda: g.ended(task), 12)
        say(g.counts(task), f"{Front.turn} requests")
        g.show("grid", "--check", lines=3)
        if wrong := set(g.sums(task)) - {hashlib.md5(v).hexdigest() for v in VERSIONS}:
            return f"a job committed md5 {wrong}, which is of neither version"


case(main)
