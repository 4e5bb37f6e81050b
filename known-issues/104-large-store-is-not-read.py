#!/usr/bin/env python3
"""A bit flips in one copy of an output, on a store that counts as large: its scrub, slowed here, needs over 20 s to read it.
Right: a plain `tess grid --check` does not pass until the copy is mended, so the other holder's disk can go. CONTROL=1 checks with --deep."""

from known_lib import *


def main():
    with small(lease="60s") as g:
        a, marker = g.admin, os.urandom(16).hex().encode()
        for store in g.role("store"):
            restart(store, "--scrub-rate", "1kB")
        g.settle()
        task = run(a, "--output", "o", "--", "sh", "-c", f"(head -c 4000000 /dev/urandom; echo {marker.decode()}) > o")[
            0
        ]
        g.settle()
        files = [(s, f) for s in g.role("store") for f in s.dir.rglob("*") if f.is_file()]
        (_, file), (other, _) = [(s, f) for s, f in files if f.stat().st_size > 4000000 and marker in f.read_bytes()]
        at = file.read_bytes().find(marker)
        with file.open("r+b") as f:
            f.seek(at)
            f.write(bytes([marker[0] ^ 1]))
        if not until(lambda: a.once("grid", "--check", *["--deep"] * bool(CONTROL)).code == 0, 30):
            passed("the check does not pass")
        other.kill()
        other.wipe()
        other.start()
        time.sleep(10)
        got = a.once("get", task, g.work / "out")
        failed(f"the check passed, and the output is lost: {got.err[-200:]}") if got.code else passed("it is whole")


case(main)
