#!/usr/bin/env python3
"""Right: an archive whose connections break now and then costs a little time. The job runs, and the archive sends its file only a few times.

The archive serves any range correctly, but each answer breaks after 24 MiB, as behind a proxy that limits a transfer, or on a poor link.
One job reads one sound file of 32 MiB. The lease is the default. CONTROL=1 begins the breaks only after the file's tree has been made.
SECTOR=1 has one place in the file unreadable instead. The job cannot run then, but the archive must not send the rest again and again."""

from links_lib import *

WAIT, SECTOR = setting("WAIT", 60), setting("SECTOR", 0)


def main():
    with Grid() as g:
        names, answer = g.archive.make("d", 1, 32 * MB), threading.local()

        def breaks(name, at, first):
            if first:
                answer.began = at
            elif at // MB == 24 if SECTOR else at - answer.began >= 24 * MB:
                raise ConnectionResetError

        g.dataset("d", names)
        if not CONTROL:
            g.archive.before = breaks
        g.serve()
        if CONTROL:
            until(lambda: g.hashed("d") == 100, 90, "the tree is made")
            g.archive.before = breaks
        task = g.submit("--dataset", "d", "--", "md5sum", "{inputs}")
        done = until(lambda: g.ended(task), WAIT, pause=1)
        times = g.archive.total() / (32 * MB)
        say(f"{g.counts(task)}; the archive has sent {times:.1f} times the file, for {len(g.archive.asked)} requests")
        if not done:
            g.show("why", task)
            g.show("grid", "--check")
        else:
            assert g.sums(task) == Counter([g.archive.sums[names[0]][0]])
        if times > 10 or (not done and not SECTOR):
            return f"in {WAIT} s the archive sent {times:.0f} times the size of the file, and the job has {'' if done else 'not '}run"


case(main)
