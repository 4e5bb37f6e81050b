#!/usr/bin/env python3
"""A site has 24 idle pilots with neither tracing nor FUSE, and a sound one that is busy. A sound task with --entries reads a file that has Runs.
Right: it waits for the sound pilot. CONTROL=1 has three such pilots. Needs HEP_PREFIX."""

from known_lib import *

MAKE = """
import numpy as np, uproot
with uproot.recreate("f.root") as f:
    f.mktree("Events", {"w": "float64"}).extend({"w": np.full(4000, 2.0)})
    f.mktree("Runs", {"sumw": "float64"}).extend({"sumw": np.array([8000.0])})
"""


def main():
    desk = Desk()
    with small(lease="20s", slots=1) as g:
        os.chdir(g.work)
        subprocess.run([os.environ["HEP_PREFIX"] + "/bin/python3", "-c", MAKE], check=True)
        g.admin.ok("dataset", "upload", "mc", "f.root")
        g.admin.ok("submit", "--", "sh", "-c", f"{desk.curl}/wait/go")
        until(lambda: desk.waiting("go"), 40, "the sound pilot is busy")
        sound = g.role("pilot")[0].argv
        for k in range(3 if CONTROL else 24):
            token = sound[sound.index("--join") + 1][1:]
            add_pilot(g, f"blind{k}", token, "--slots", 1, "--fallback-user", "admin", "--no-tracing", "--no-fuse")
            time.sleep(0.3)
        words = "--dataset", "mc", "--entries", "Events", "--entries-per-step", 2000
        task, _, _ = run(g.admin, *words, "--", "echo", "{input}", "{first}", "{last}", timeout="70s")
        desk.open("go")
        code = g.admin.once("wait", task, "--timeout", "30s").code
        ended = dict(Counter(a.get("outcome") for a in attempts(g.admin, task)))
        passed(f"it is done: {ended}") if code == 0 else failed(f"{ended}: {g.admin.ok('why', task).text[:500]}")


case(main)
