"""Write a wide ROOT file, and print the sum of every 25th branch and the number of entries: wide.py FILE."""

import sys

import numpy as np
import uproot

BRANCHES, BASKETS, ENTRIES = 300, 6, 20_000


def write(path: str) -> int:
    random = np.random.default_rng(1)
    names = [f"b{i}" for i in range(BRANCHES)]
    total = 0
    with uproot.recreate(path, compression=None) as file:
        tree = file.mktree("wide", {name: "int32" for name in names})
        for _ in range(BASKETS):
            basket = {name: random.integers(0, 1000, ENTRIES, dtype=np.int32) for name in names}
            total += sum(int(basket[name].sum()) for name in names[::25])
            tree.extend(basket)
    return total


if __name__ == "__main__":
    print(write(sys.argv[1]), BASKETS * ENTRIES)
