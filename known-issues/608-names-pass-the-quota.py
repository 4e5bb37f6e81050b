#!/usr/bin/env python3
# Right: a user is charged for what the stores hold of theirs (C17).
# The trigger: a job leaves 10,000 empty files with long names. With CONTROL=1 it leaves as many bytes in one file.
from guards_lib import *

NAMES = "for i in $(seq 10000); do : >${i}" + "x" * 200 + "; done"


def case(g):
    bob = user(g, "bob", "b")
    task = bob.ok("submit", "--", "sh", "-c", "head -c 2000000 /dev/urandom >f" if CONTROL else NAMES).text
    bob.ok("wait", task, "--timeout", "60s")
    charged = sum(row["stored_bytes"] for row in bob.ok("usage", "--by", "user", "--json").rows())
    if charged < 1_000_000:
        raise Bug(f"the stores hold 2 MB of bob's names, and he is charged for {charged} bytes")
    return f"he is charged for {charged} bytes"


main(case, "--regions", 1, "--pilots", 1, "--lease", "6s")
