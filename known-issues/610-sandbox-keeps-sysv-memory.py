#!/usr/bin/env python3
"""A job leaves a System V memory segment with a marker, and the same user's next job, of another task, looks for it. Right: it finds none. CONTROL=1 runs that as another user."""

from known_lib import *

PROGRAM = """
import ctypes, sys
c = ctypes.CDLL(None); c.shmat.restype = ctypes.c_void_p
segment = c.shmget(4711, 4096, 0o1600 if sys.argv[1:] else 0)
if segment >= 0:
    at = c.shmat(segment, None, 0)
    if sys.argv[1:]: ctypes.memmove(at, sys.argv[1].encode(), len(sys.argv[1]))
    print(ctypes.string_at(at).decode())"""


def main():
    with small(slots=1) as g:
        alice, marker = g.user("alice"), "MARKER-" + os.urandom(8).hex()
        second = g.user("bob") if CONTROL else alice
        first = alice.ok("submit", "--", "python3", "-c", PROGRAM, marker).text
        _, _, out = run(second, "--after", first, "--", "python3", "-c", PROGRAM)
        marker in alice.ok("logs", first).text or broken("no segment was made")
        failed("the next task's job read the earlier job's segment") if marker in out[0] else passed("it found none")


case(main)
