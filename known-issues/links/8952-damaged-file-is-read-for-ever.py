#!/usr/bin/env python3
"""Right: a job whose only copy of an input lacks the list's adler32 fails soon, with that cause.

The archive gives at most 1 MiB an answer, and sends no ETag or date. CONTROL=1 has it send an ETag."""

from links_lib import *

WAIT = setting("WAIT", 30)


class Front(Handler):
    def send_header(self, keyword, value):
        if keyword != "ETag" or CONTROL:
            super().send_header(keyword, value)

    def do_GET(self):
        if asked := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            self.headers.replace_header("Range", f"bytes={asked[1]}-{min(int(asked[2]), int(asked[1]) + MB - 1)}")
        super().do_GET()


def main():
    with Grid() as g:
        names = g.archive.make("d", 1, 8 * MB)
        g.archive.RequestHandlerClass, g.archive.noise = Front, bytes(2 * MB)
        g.serve()
        g.dataset("d", names)
        task = g.submit("--dataset", "d", "--", "md5sum", "{inputs}")
        ended = until(lambda: g.ended(task), WAIT)
        say(counts := g.counts(task), read := f"the archive has sent the file {g.archive.total() / 8 / MB:.0f} times")
        g.show("grid", "--check")
        assert not counts["committed"]
        if not ended:
            return f"after {WAIT} s the job still waits, and {read}"


case(main)
