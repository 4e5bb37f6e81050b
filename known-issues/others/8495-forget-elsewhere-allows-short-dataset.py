#!/usr/bin/env python3
"""An origin with other files is retired, after the `forget ORIGIN .` that the manual advises. The archive moves from origin-0 to b.
A disk of b is then away. Right: `dataset add` refuses to make a short dataset. CONTROL=1 leaves out the `forget`."""

from known_lib import *


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    with small() as g:
        a, first, b, c = g.admin, g.role("origin")[0], g.work / "b", g.work / "c"
        archive = Path(first.argv[first.argv.index("--archive") + 1])
        for top in archive, b:
            write(top / "pool/one/f", "good")
            write(top / "pool/two/f", "good")
        write(c / "other", "x")
        a.ok("dataset", "add", "d", "pool/")
        until(lambda: "100" in a.ok("dataset", "show", "d").text, 30, "the files are hashed")
        stranger = add_origin(g, "c", c)
        if not CONTROL:
            show(a, "admin", "forget", "c", ".")
        retire(g, stranger) or broken("the stranger stays")
        add_origin(g, "b", b)
        retire(g, first) or broken("the move failed")
        (b / "pool/two").rename(g.work / "away")
        if show(a, "dataset", "add", "e", "pool/").code:
            passed("the short dataset is refused")
        failed(f"a dataset was made without the disk that is away: {a.ok('dataset', 'show', 'e').text}")


case(main)
