"""What these cases share, on top of the repository's known-issues/common.py and operator_lib.py."""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from operator_lib import *


def main(case):
    """Runs a case, which returns what it saw or raises Bug. Exits 0 if all is right, 3 for the bug and 2 if it broke."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        verdict, code = f"PASS: {case()}", 0
    except Bug as bug:
        verdict, code = f"FAIL: {bug}", 3
    except BaseException as error:
        traceback.print_exc()
        verdict, code = f"ERROR: {error!r}", 2
    print(verdict.replace("\n", " "), flush=True)
    sys.exit(code)


SMALL = ("--regions", 1, "--pilots", 1, "--slots", 4, "--caches", 2, "--lease", "5s")
KEEP = bool(os.environ.get("KEEP"))


def must(what, seconds, words):
    if not (result := until(what, seconds)):
        raise RuntimeError(f"after {seconds} s, still not: {words}")
    return result


def healthy(g, seconds=90):
    ok, said = check(g, seconds)
    if not ok:
        raise RuntimeError(f"grid --check still fails: {said}")


def run(client, *args, code=0):
    task = client.ok("submit", *args).text
    r = client.cli("wait", task, "--timeout", "120s")
    if code is not None and r.code != code:
        raise RuntimeError(f"task {task} {args}: wait exited {r.code}: {r.err} {client.once('why', task).text}")
    return task


def tree(folder):
    return {str(p.relative_to(folder)): md5(p.read_bytes()) for p in sorted(Path(folder).rglob("*")) if p.is_file()}


def fail_over(g):
    """Restarts each matchmaker in turn, so that none has a volume in its memory."""
    for n in g.role("matchmaker"):
        stop(n)
        n.start()
        must(
            lambda: sorted(states(g).values()) == ["follower"] * (len(g.role("matchmaker")) - 1) + ["leader"],
            60,
            "a leader",
        )


def roll(g, roles=("matchmaker", "store", "origin", "cache", "relay", "pilot")):
    """Upgrades as docs/operators/upgrading.md says."""
    for role in roles:
        for n in g.role(role):
            upgrade(n)
            healthy(g)
