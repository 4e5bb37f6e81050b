#!/usr/bin/env python3
"""Right: a large output reaches a WebDAV server that takes its time between the last byte of a PUT and the answer (O8), as it reaches a folder or S3,
which get a second for each 4 MB.

The server spools a body and then copies it to its disk at 10 MB/s, as a buffering proxy does. The output has 250 MB, and the lease is 20 s.
CONTROL=1 leaves the copying time out."""

from stores_lib import *

SIZE = 250_000_000


def case():
    with Grid() as g:
        dav = Dav(g.work / "dav")
        dav.stored = lambda handler, size: time.sleep(0 if CONTROL else size / 10e6)
        g.configure([{"name": "dav", "url": dav.url}])
        task = g.submit(1, SIZE, "--deliver", "dav:a")
        need(until(lambda: g.status(task)["committed"] == 1, 90), "the job did not commit")
        done = g.wait(task, 130)
        g.show("why", task)
        if not done or whole(dav.root / "a") != 1:
            raise Bug(f"the output was sent {dav.taken // SIZE} times in 130 s, and is not delivered")
        return f"delivered, after {dav.taken // SIZE} sendings"


main(case)
