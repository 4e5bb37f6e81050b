"""A program that knows nothing of tess: threads, 100 MB of changing state, a pipe and a growing file."""

import hashlib
import random
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

rounds, megabytes = map(int, sys.argv[1:])
rng = random.Random(1)
state = bytearray(rng.randbytes(megabytes << 20))


def stir(seed: int) -> bytes:
    own = random.Random(seed)
    return hashlib.sha256(repr(sum(own.gauss(0, 1) for _ in range(200_000))).encode()).digest()


with open("out.gz", "wb") as out, subprocess.Popen(["gzip", "-n"], stdin=subprocess.PIPE, stdout=out) as gzip:
    assert gzip.stdin
    with ThreadPoolExecutor(2) as threads, open(f"progress-{sys.argv[1]}", "w", buffering=1) as progress:
        for i in range(rounds):
            at = rng.randrange(len(state) - 64)
            state[at : at + 64] = b"".join(threads.map(stir, [rng.getrandbits(64) ^ state[at], i]))
            gzip.stdin.write(state[at : at + 64])
            print(i, file=progress)
print(hashlib.sha256(state).hexdigest())
