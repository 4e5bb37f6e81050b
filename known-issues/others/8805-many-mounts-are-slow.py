#!/usr/bin/env python3
"""At a site with a --mount, a job makes 1,200 mounts, as tess.map does for so many sent files. It does not ask for reuse.
Right: that takes under a second or two, as in 0.9.0. CONTROL=1 gives the site no --mount."""

from known_lib import *

JOB = """
import ctypes, os, sys, time
libc = ctypes.CDLL(None)
start = time.monotonic()
for i in range(int(sys.argv[1])):
    os.mkdir("m%d" % i)
    assert os.path.isdir("m%d" % i) and not libc.mount(b"m0", b"m%d" % i, None, ctypes.c_long(0x1000), None)
print(time.monotonic() - start)
"""


def main():
    with tempfile.TemporaryDirectory() as site, small(*["--mount", site] * (not CONTROL), lease="10s") as g:
        _, code, said = run(
            g.admin, "--count=1", "--", "unshare", "-rm", "/usr/bin/python3", "-c", JOB, 1200, timeout="110s"
        )
        if code:
            broken("the job did not end well")
        text = f"1,200 mounts took {float(said[0]):.1f} s"
        failed(text) if float(said[0]) > 4 else passed(text)


case(main)
