#!/usr/bin/env python3
"""A submit file's `output =` gets 23 MB, which arrive whole. Right: the manifest says that the result is complete.
CONTROL=1 prints under 10 MB."""

from known_lib import *


def main():
    with small() as g:
        a, lines = g.admin, 1_000_000 if CONTROL else 3_000_000
        (g.work / "job.sub").write_text(f"shell = seq {lines}\noutput = events.txt\nqueue\n")
        task = a.ok("submit", "--condor", g.work / "job.sub", "--wait").text
        show(a, "get", task, got := g.work / "got")
        len((got / "0/files/events.txt").read_text().split()) == lines or broken("the output is short")
        if not json.loads((got / "manifest.json").read_text())["complete"]:
            failed("all that HTCondor would bring back is whole, and the manifest says that it is not complete")
        passed("complete")


case(main)
