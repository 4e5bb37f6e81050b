#!/usr/bin/env python3
# "A task that stays held for max_wait fails." One that has waited for a running task, and is then held behind it for
# a fraction of max_wait, must go on when that task does. Here max_wait is 30 s, and the hold lasts 10 s.
import os
import sys

from common import *


def main():
    with grid("--regions", 1, "--pilots", 1, "--lease", "6s", "--cache-size", "64MB") as g:
        apply(g, max_wait="30s")
        c = g.admin
        first = c.ok("submit", "--", "sh", "-c", "if [ $TESS_ATTEMPT = 1 ]; then sleep 100; fi").text
        second = c.ok("submit", "--after", first, "--", "true").text
        time.sleep(10 if os.environ.get("CONTROL") else 27)  # the hold spans the second task's 30th second, or does not
        c.ok("hold", first)
        time.sleep(10)
        c.ok("release", first)
        c.ok("wait", first, "--timeout", "30s")
        waited = c.once("wait", second, "--timeout", "30s")
        if waited.code == 0:
            return 0, f"PASS: {waited.err.splitlines()[-1]}"
        return 1, f"FAIL: after a hold of 10 s: {' '.join(waited.err.split())[:300]}"


try:
    code, verdict = main()
except Exception as error:
    code, verdict = 2, f"ERROR: {error!r}"
print(verdict)
sys.exit(code)
