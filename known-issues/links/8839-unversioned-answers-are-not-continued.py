#!/usr/bin/env python3
"""Right: a sound file is served though the archive ends each answer early.

The archive breaks each answer after 2 MiB of 8, and sends no ETag or date. The list has no checksum. CONTROL=1 gives it one."""

from links_lib import *


class Unversioned(Handler):
    def send_header(self, keyword, value):
        if keyword != "ETag":
            super().send_header(keyword, value)


def main():
    with Grid() as g:
        names, answer = g.archive.make("d", 1, 8 * MB), threading.local()

        def breaks(name, at, first):
            if first:
                answer.began = at
            elif at - answer.began >= 2 * MB:
                raise ConnectionResetError

        g.archive.RequestHandlerClass, g.archive.before = Unversioned, breaks
        g.serve()
        g.dataset("d", names, adler=CONTROL)
        task = g.submit("--dataset", "d", "--", "md5sum", "{inputs}")
        if not until(lambda: g.ended(task), 15):
            g.show("grid", "--check")
            return f"the job still waits, after {len(g.archive.asked)} requests"
        assert g.sums(task) == Counter([g.archive.sums[names[0]][0]])


case(main)
