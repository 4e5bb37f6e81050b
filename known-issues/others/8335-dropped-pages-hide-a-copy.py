#!/usr/bin/env python3
"""A later range copies its input through a map, has the kernel drop the input's pages, and looks for Runs in the copy.
Right: the job fails, or the yield is 1. CONTROL=1 leaves the pages. Needs HEP_PREFIX, and a machine that traces."""

from known_lib import *

PYTHON = os.environ["HEP_PREFIX"] + "/bin/python3"
MAKE = """
import numpy as np, uproot
with uproot.recreate("f.root") as f:
    f.mktree("Events", {"w": "float64"}).extend({"w": np.full(4000, 2.0)})
    f.mktree("Runs", {"sumw": "float64"}).extend({"sumw": np.array([8000.0])})
"""
JOB = f"""
import io, mmap, os, sys, time, uproot
with open(sys.argv[1]) as f:
    with mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ) as mapped:
        copy = io.BytesIO(mapped)
    for _ in range({0 if CONTROL else 5}):  # pages that are on their way in are not dropped
        time.sleep(0.1)
        os.posix_fadvise(f.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
file = uproot.open(copy)
try:
    sumw = file["Runs/sumw"].array(library="np").sum()
except Exception:  # recorded data has none
    sumw = 1
print(file["Events/w"].array(library="np")[int(sys.argv[2]) : int(sys.argv[3])].sum() / sumw)
"""


def main():
    with small("--mount", os.environ["HEP_PREFIX"], lease="10s") as g:
        os.chdir(g.work)
        subprocess.run([PYTHON, "-c", MAKE], check=True)
        g.admin.ok("dataset", "upload", "mc", "f.root")
        Path("job.py").write_text(JOB)
        words = "--dataset", "mc", "--entries", "Events", "--entries-per-step", 2000, "--send", "job.py"
        words += "--", PYTHON, "job.py", "{input}", "{first}", "{last}"
        for _ in range(4):  # the kernel may keep some of the pages
            task, code, out = run(g.admin, *words)
            if code == 0:
                total = sum(map(float, out[0].split()))
                passed("1") if total == 1 else failed(f"the task is done, with a yield of {total} for 1")
            if "--also-read" not in (why := g.admin.ok("why", task).text):
                broken(why)
        passed("refused")


case(main)
