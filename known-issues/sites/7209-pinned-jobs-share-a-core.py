#!/usr/bin/env python3
"""Right: with --pin-cores, two running jobs of a pilot with two slots have a processor each.

Alice's pool has run one call and has been shut down, while a job of Bob's runs in the other slot. Bob then starts a second job.
With CONTROL=1 Alice runs a plain job in place of the pool.
"""

from site_lib import *

SPIN = "import os, time\nt, c = time.time(), time.process_time()\nwhile time.time() < t + {}: pass\nprint(*os.sched_getaffinity(0), round((time.process_time() - c) / (time.time() - t), 2))"


def main():
    up("--mount", HEP)
    user("alice"), user("bob")
    pilot("h1", "--slots", 2, "--pin-cores", "--mount", HEP)
    first = cli("submit", "--", "python3", "-c", SPIN.format(30), user="bob")
    until(lambda: states(first) == ["running"], 30, "Bob's job runs")
    time.sleep(1)
    if CONTROL:
        cli("submit", "--wait", "--", "true", user="alice")
    else:
        session = "import tess\nwith tess.Pool(slots=1, idle='10m') as pool: print(pool.submit(pow, 2, 3).result())"
        subprocess.run(
            [sys.executable, "-c", session],
            check=True,
            env={**os.environ, "TESS_CONFIG": os.path.abspath("alice.yaml")},
            timeout=60,
        )
    time.sleep(6)
    if states(first) != ["running"]:
        raise RuntimeError("Bob's first job has ended too soon")
    second = cli("submit", "--", "python3", "-c", SPIN.format(8), user="bob")
    wait(second), wait(first)
    (core, _), (other, share) = stdout(first).split(), stdout(second).split()
    judge(core != other, f"Bob's jobs ran at once on processors {core} and {other}; the second had {share} of one")


case(main, hep=True)
