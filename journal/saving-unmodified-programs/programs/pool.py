# A pool of two processes, with large results.
import multiprocessing
import random


def f(i):
    r = random.Random(i)
    return [r.gauss(0, 1) for _ in range(100_000)]


with multiprocessing.Pool(2) as p, open("out", "w") as out:
    for part in p.imap(f, range(900)):
        print(sum(part).hex(), file=out)
