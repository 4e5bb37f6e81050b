#!/usr/bin/env python3
"""As 8392, behind XRootD: a folder is closed at one origin that stays, and another that stays has every file.
Right: a third can be retired. CONTROL=1 leaves the folder open."""

from known_lib import *


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    only_loopback()
    with small() as g, xrootd(g.work, "one", 1094, g.work / "x"):
        a = g.admin
        for top in g.work / "x/store", g.work / "b", g.work / "c":
            write(top / "eos/f", "good")
            write(top / "other", "x")
        point_origin(g, "http://127.0.0.1:1094/store/")
        add_origin(g, "b", g.work / "b")
        leaver = add_origin(g, "c", g.work / "c")
        a.ok("dataset", "add", "d", "eos/")
        until(lambda: "100% at two" in a.ok("dataset", "show", "d").text.replace(".0", ""), 30)
        if not CONTROL:
            (g.work / "x/store/eos").chmod(0)
        if retire(g, leaver, 10):
            passed("it was retired")
        show(a, "admin", "forget", "origin-0", "eos")
        if not (removal := show(a, "admin", "node", "remove", "c")).code:
            passed("it was removed")
        failed(f"the drain never passes: {removal.err}")


case(main)
