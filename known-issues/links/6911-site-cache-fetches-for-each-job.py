#!/usr/bin/env python3
"""Right: with a site cache, a file crosses the site's link once, however many jobs read it.

Ten jobs read each of 20 files of 12 KiB, on pilots that keep no inputs. CONTROL=1 has files of 4 MiB."""

from links_lib import *


def main():
    with Grid("--lease", "10s", pilots=2, slots=2) as g:
        g.serve()
        g.add(
            "site-cache",
            "own",
            "--size",
            "1GiB",
            token=("--site", re.search(r"sites:\W+([\w-]+)", g.ok("admin", "layout"))[1]),
        )
        time.sleep(3)
        for pilot in g.role("pilot"):
            pilot.restart("--keep-inputs", "0")
        time.sleep(3)
        g.dataset("d", g.archive.make("d", 20, 4 * MB if CONTROL else 12 << 10))
        task = g.submit(
            "--dataset", "d", "--each", "k=0,1,2,3,4,5,6,7,8,9", "--", "sh", "-c", 'md5sum "$1"', "{k}", "{inputs}"
        )
        until(lambda: g.ended(task), 90, "the task ends")
        crossed = g.metrics(g.role("cache")[0])["tess_cache_served_bytes_total"] / sum(g.archive.sizes.values())
        say(g.counts(task), f"the region has sent the site each byte {crossed:.2f} times")
        if crossed > 2:
            return f"each file crossed the site's link {crossed:.1f} times"


case(main)
