#!/usr/bin/env python3
"""Runs the script of each open bug with the tess on PATH. Each is expected to fail.

A script exits 3 if its bug shows, and 0 if it does not. Anything else, such as the 1 of a crash, means that it broke.
With CONTROL=1 it leaves the trigger out.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
QUICK, LONG = sorted(HERE.glob("[0-9]*")), sorted(HERE.glob("[a-z]*/[0-9]*-*"))
LIMIT_S = 1200
SHOWS, GONE, BROKE = "expected failure", "did not show", "BROKE"


def run(script: Path, logs: Path) -> str:
    env = {**os.environ, "TESS_SRC": str(HERE.parent), "GOMAXPROCS": "4", "PYTHONDONTWRITEBYTECODE": "1"}
    env["PYTHONPATH"] = str(HERE)
    log, began = logs / f"{script.name}.log", time.monotonic()
    with log.open("w") as out:
        interpreter = "bash" if script.suffix == ".sh" else sys.executable
        case = subprocess.Popen(
            [interpreter, script], cwd=HERE.parent, env=env, stdin=subprocess.DEVNULL, stdout=out, stderr=out
        )
        for ending in (signal.SIGINT, signal.SIGKILL):  # the first lets it stop its grid
            try:
                case.wait(LIMIT_S if ending == signal.SIGINT else 30)
            except subprocess.TimeoutExpired:
                case.send_signal(ending)
    verdict = {0: GONE, 3: SHOWS}.get(case.wait(), BROKE)
    last = (log.read_text(errors="replace").strip().splitlines() or [""])[-1]
    print(f"{verdict:16} {time.monotonic() - began:4.0f}s {script.name}: {last[:160]}", flush=True)
    return verdict


def bug(script: Path) -> str:
    return script.name.partition("-")[0]


def listed() -> set[str]:
    """Return the numbers in the list of known issues."""
    page = (HERE.parent / "docs/known-issues.md").read_text()
    return set(re.findall(r"^\| (\d+) \|", page, re.MULTILINE))


def untested() -> set[str]:
    """Return the listed numbers that have no script, that no test expects to fail, and that the list does not own up to."""
    tests = [*HERE.parent.glob("internal/**/*_test.go"), *HERE.parent.glob("python/tests/*.py")]
    named = {number for test in tests for number in re.findall(r'"(\d+): ', test.read_text())}
    opening = (HERE.parent / "docs/known-issues.md").read_text().partition("\n## ")[0]
    return listed() - named - {bug(script) for script in QUICK + LONG} - set(re.findall(r"\d+", opening))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bugs", nargs="*", help="numbers; by default those of the scripts in this folder")
    parser.add_argument("--all", action="store_true", help="those in its folders too, which take an hour")
    parser.add_argument("-j", type=int, default=max((os.cpu_count() or 1) // 2, 1), help="how many run at once")
    options = parser.parse_args()
    scripts = QUICK + LONG
    if unlisted := {bug(script) for script in scripts} - listed():
        sys.exit(f"docs/known-issues.md lacks {', '.join(sorted(unlisted))}")
    if lacking := untested():
        sys.exit(f"no test names {', '.join(sorted(lacking))}, and docs/known-issues.md does not say so")
    chosen = [script for script in scripts if bug(script) in options.bugs]
    if not options.bugs:
        chosen = scripts if options.all else QUICK
    logs = Path(tempfile.mkdtemp(prefix="tess-known-issues-"))
    with ThreadPoolExecutor(options.j) as pool:
        verdicts = list(pool.map(lambda script: run(script, logs), chosen))
    print(*(f"{verdict}: {verdicts.count(verdict)};" for verdict in (SHOWS, GONE, BROKE)), "logs in", logs)
    sys.exit(verdicts.count(SHOWS) < len(verdicts))


if __name__ == "__main__":
    main()
