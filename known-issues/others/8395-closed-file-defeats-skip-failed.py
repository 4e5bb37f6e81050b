#!/usr/bin/env python3
"""One file of twelve has mode 0 for good, and the task has `--skip-failed 1`.
Right: the task ends without it, as in 0.9.0, and does not keep the grid's check failing. CONTROL=1 deletes the file instead."""

from known_lib import *


def main():
    with small() as g:
        a, origin = g.admin, g.role("origin")[0]
        folder = Path(origin.argv[origin.argv.index("--archive") + 1]) / "eos"
        folder.mkdir()
        for i in range(12):
            (folder / f"f{i:02}").write_text(f"{i}\n")
        (folder / "f03").chmod(0)
        origin.kill()  # and start it without root's right to pass over a file's mode
        origin.argv = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", *origin.argv]
        origin.start()
        g.settle()
        a.ok("dataset", "add", "d", "eos/")
        if CONTROL:
            (folder / "f03").unlink()
        task = a.ok("submit", "--dataset", "d", "--skip-failed", "1", "--", "cat", "{input}").text
        if a.once("wait", task, "--timeout", "45s").code == 0:
            passed("the task is done")
        failed(f"after 15 leases the task still waits, and the check says: {a.once('grid', '--check').text}")


case(main)
