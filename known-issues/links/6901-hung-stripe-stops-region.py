#!/usr/bin/env python3
"""Right: files that hang in the archive hold up only the jobs that read them. Another user's sound files still come.

A striped archive (Lustre, Ceph, erasure-coded EOS) has one hung server, so in a few files one megabyte in eight hangs. All have their trees.
Ann's task reads those files. Bob's then reads 40 sound ones, which takes a few seconds. The lease is the default.
CONTROL=1 has Ann's files hang from their first byte, which tess handles. BAD sets their number, and MIRROR=1 adds an origin with sound copies."""

from links_lib import *

WAIT = setting("WAIT", 150)


def main():
    with Grid("--lease", setting("LEASE", "1m"), caches=setting("CACHES", 2)) as g:
        bad, good = g.archive.make("bad", setting("BAD", 4), 16 * MB), g.archive.make("good", 40, 4 * MB)
        g.serve()
        if setting("MIRROR", 0):
            mirror = Archive()
            mirror.sizes = g.archive.sizes
            g.add("origin", "mirror", "--archive", mirror.url)
            time.sleep(3)
        ann, bob = g.user("ann"), g.user("bob")
        g.dataset("bad", bad, config=ann)
        g.dataset("good", good, config=bob)
        g.origin.restart()  # so that its day work begins now
        until(lambda: g.hashed("bad") == 100 and g.hashed("good") == 100, 120, "the trees are made")
        well = threading.Event()
        g.archive.before = lambda name, at, first: (
            name.startswith("bad") and (CONTROL or (at >> 20) % 8 == 3) and well.wait()
        )
        a = g.submit("--dataset", "bad", "--", "md5sum", "{inputs}", config=ann)
        time.sleep(10)
        began, b = time.monotonic(), g.submit("--dataset", "good", "--", "md5sum", "{inputs}", config=bob)
        while not (done := until(lambda: g.ended(b), 15, pause=1)) and time.monotonic() < began + WAIT:
            say("Bob:", g.counts(b), "Ann:", g.counts(a))
        took, committed = time.monotonic() - began, g.counts(b)["committed"]
        say(f"Bob has {committed} of 40 after {took:.0f} s")
        if not done:
            g.show("why", b)
            g.show("grid", "--check")
        well.set()
        until(lambda: g.ended(a) and g.ended(b), 90, "both end once the archive is well")
        assert g.sums(a) + g.sums(b) == Counter(g.archive.sums[n][0] for n in bad + good)
        say("the archive is well, and both tasks have ended with the right sums")
        if not done:
            return f"{len(bad)} files that hang in the middle kept {40 - committed} of another user's 40 sound jobs waiting for {took:.0f} s, beside idle slots"


case(main)
