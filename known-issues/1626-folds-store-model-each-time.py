#!/usr/bin/env python3
"""A cross-validation under a quota of 100 MB: each of 15 tasks sends one 12 MB model and all but one of 15 folds of 300 kB. No file changes.
Right: all are accepted, as on 0.5.0; they are 16.5 MB of different bytes. CONTROL=1 sends only the one fold."""

from known_lib import *


def main():
    with small() as g:
        apply(g, output_quota="100MB")
        alice, model, folds = g.user("alice"), g.work / "model.bin", [g.work / f"fold{i}" for i in range(15)]
        os.environ["XDG_CACHE_HOME"] = str(g.work / "cache")
        model.write_bytes(os.urandom(12_000_000))
        for fold in folds:
            fold.write_bytes(os.urandom(300_000))
        for i, fold in enumerate(folds):
            sent = [fold] if CONTROL else [f for f in folds if f != fold]
            if (r := alice.once("submit", *[w for f in [model, *sent] for w in ("--send", f)], "--", "true")).code:
                (failed if "quota" in r.err else broken)(f"submission {i + 1} was refused: {r.err}")
        passed("all were accepted")


case(main)
