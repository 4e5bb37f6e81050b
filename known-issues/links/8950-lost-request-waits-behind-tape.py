#!/usr/bin/env python3
"""Right: a request that the archive has lost is made again within about ten seconds, though other files are on tape.

Ann's TAPE files are on tape, behind an archive with no tape API, so their requests are silent. The archive then loses the first
request for Bob's file, which is on disk. CONTROL=1 leaves Ann's task out."""

from links_lib import *

TAPE, WAIT = setting("TAPE", 40), setting("WAIT", 45)


def main():
    with Grid(slots=8) as g:
        tape, disk = g.archive.make("tape", TAPE, 100_000), g.archive.make("disk", 1, 100_000)
        g.serve("--hash-ahead=false")
        g.dataset("tape", tape)
        g.dataset("disk", disk, config=(bob := g.user("bob")))

        def asked(prefix):
            return [(when, name) for when, name, _, _ in g.archive.asked if name.startswith(prefix)]

        def silent(name, at, first):
            if first and (name in tape or len(asked("disk")) == 1):
                time.sleep(1000)

        g.archive.before = silent
        if not CONTROL:
            g.submit("--dataset", "tape", "--", "md5sum", "{inputs}")
            until(lambda: len({name for _, name in asked("tape")}) == TAPE, 40, "all files on tape are asked for")
        task = g.submit("--dataset", "disk", "--", "md5sum", "{inputs}", config=bob)
        ((lost, _),) = until(lambda: asked("disk"), 40, "Bob's file is asked for")
        done = until(lambda: g.ended(task), WAIT, pause=1)
        say(g.counts(task), f"{time.monotonic() - lost:.0f} s after the loss; {len(asked('tape'))} requests for tape")
        if not done:
            return f"a lost request was not made again in {WAIT} s, while {TAPE} other files were on tape"


case(main)
