# A Gaussian likelihood fit to doubles that stay in memory: so many megabytes, and so many rounds.
import sys

import numpy as np

x = np.empty((int(sys.argv[1]), 125_000))
rng = np.random.default_rng(2)
for row in x:
    row[:] = rng.normal(91.2, 2.5, len(row))
mu, s = 90.0, 3.0
with open("out", "w") as out:
    for i in range(int(sys.argv[2])):
        a = b = 0.0
        for row in x:
            d = row - mu
            a += d.sum()
            b += d @ d
        mu += 0.01 * a / x.size
        s += 0.01 * (b / x.size / s - s) / 2
        print(i, float(mu).hex(), float(s).hex(), file=out, flush=True)
