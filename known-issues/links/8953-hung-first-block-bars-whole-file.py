#!/usr/bin/env python3
"""Right: a place in a file that hangs in the archive holds up only those who read that place.

The first 256 KiB of a file of 64 MiB hang. It has its tree. Ann's job streams that place, and Bob's then streams a sound one.
CONTROL=1 moves the hung place, and Ann's read, 8 MiB on."""

from links_lib import *

WAIT, HUNG, SOUND = setting("WAIT", 20), 8 * MB * CONTROL, 48 * MB


def main():
    with Grid() as g:
        names = g.archive.make("d", 1, 64 * MB)
        g.dataset("d", names)
        g.serve()
        until(lambda: g.hashed("d") == 100, 60, "the tree is made")
        well, hit = threading.Event(), threading.Event()

        def hang(name, at, first):
            if not first and HUNG <= at < HUNG + g.archive.piece:
                hit.set()
                well.wait()

        def read(at):
            script = f'dd if="$0" bs=64k skip={at >> 16} count=1 status=none | md5sum'
            return g.submit("--dataset", "d", "--stream=file", "--", "sh", "-c", script, "{inputs}")

        g.archive.before = hang
        read(HUNG)
        until(hit.is_set, 30, "Ann's job asks for the place")
        time.sleep(4)
        bob = read(SOUND)
        done = until(lambda: g.ended(bob), WAIT)
        well.set()
        until(lambda: g.ended(bob), 30, "Bob's job ends once the archive is well")
        right = hashlib.md5(b"".join(p for _, p in g.archive.pieces(names[0], SOUND, SOUND + 65536))).hexdigest()
        assert g.sums(bob) == Counter([right])
        if not done:
            return f"a job that reads only a sound part of a file waited {WAIT} s for another's read of its hung start"


case(main)
