#!/usr/bin/env python3
"""An untraced range reads the copy of a file that has nothing to hide. Its pilot is paused for 8 s, which is well within the lease.
Right: the range runs once. CONTROL=1 adds --also-read '*', with which the sandbox has no mount. Needs HEP_PREFIX and FUSE."""

from known_lib import *

MAKE = """
import numpy as np, uproot
with uproot.recreate("f.root") as f:
    f.mktree("Events", {"w": "float64"}).extend({"w": np.full(4000, 2.0)})
"""


def main():
    desk = Desk()
    with small(lease="60s", slots=1) as g:
        os.chdir(g.work)
        subprocess.run([os.environ["HEP_PREFIX"] + "/bin/python3", "-c", MAKE], check=True)
        g.admin.ok("dataset", "upload", "mc", "f.root")
        words = ["--dataset", "mc", "--entries", "Events", "--entries-per-step", 4000, "--env", "TESS_TRACE=0"]
        words += ["--also-read", "*"] if CONTROL else []
        script = f"cksum $1; {desk.curl}/wait/go"
        task = g.admin.ok("submit", *words, "--", "sh", "-c", script, "sh", "{input}", "{first}", "{last}").text
        until(lambda: desk.waiting("go"), 40, "the range runs")
        pilot = g.role("pilot")[0]
        pilot.signal(signal.SIGSTOP)
        time.sleep(8)
        pilot.signal(signal.SIGCONT)
        time.sleep(1)
        desk.open("go")
        g.admin.ok("wait", task, "--timeout", "60s")
        if desk.waiting("go") > 1:
            failed(f"the range ran again: {attempts(g.admin, task)[0].get('reason')}")
        passed("it ran once")


case(main)
