"""Write nights whose tasks arrive late at small caches, and judge a planner on them.

    python3 -B late_tasks.py write DIR FIRST_SEED LAST_SEED
    python3 -B late_tasks.py judge DIR TESSBENCH

Unlike `small_caches.py`, this keeps every night that it draws. `witness.json` has the ratio of origin bytes to distinct
bytes that `Witness` reached, which tells the nights that can be run within P4's 1.3 from those that perhaps none can.
`judge` simulates them all, and exits 1 if one of the first sort passes 1.3, or if any does not finish.
"""

import json
import random
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from statistics import geometric_mean

from hardships import Night
from small_caches import MB, Witness, dataset, split, task

BOUND = 1.3
JOB_S = 4


class Draft:
    """A grid of one to three regions, and an archive of which all their caches hold 20 to 80%."""

    def __init__(self, rng: random.Random) -> None:
        regions, caches = rng.randint(1, 3), rng.choice([1, 2, 2, 4])
        self.rng = rng
        self.cache_bytes = round(max(5, rng.uniform(12, 40) / caches) * MB)
        self.data_bytes = min(self.cache_bytes * caches / rng.uniform(0.2, 0.8), 80 * MB) * regions
        self.night = Night(rng, self.data_bytes / regions / MB, regions, caches, slots=rng.choice([4, 8, 16]), cache_bytes=self.cache_bytes)
        self.late = rng.uniform(0.3, 0.9)
        self.arrivals_s = self.night.length * rng.uniform(0.4, 1.2)
        self.exponent = rng.uniform(0.6, 1.4)
        if rng.random() < 0.3:
            self.night.churn(3)

    def datasets(self, files: int, size: float) -> list[list[str]]:
        return [dataset(self.night, f"d{d}", files, size) for d in range(max(2, round(self.data_bytes / files / size)))]

    def popular(self, datasets: list[list[str]]) -> list[list[str]]:
        """Draw the dataset of each task by a Zipf law, two to four tasks for each dataset on average."""
        ranked = self.rng.sample(datasets, len(datasets))
        weights = [k**-self.exponent for k in range(1, len(ranked) + 1)]
        return self.rng.choices(ranked, weights, k=round(len(ranked) * self.rng.uniform(2, 4)))

    def submit(self, inputs: list[list[str]], fraction: float = 1) -> None:
        submit_s = self.rng.uniform(0, self.arrivals_s) if self.night.jobs and self.rng.random() < self.late else 0
        task(self.night, inputs, JOB_S, submit_s=submit_s, fraction=fraction, start=self.rng.uniform(0, 1 - fraction))


def splits(d: Draft) -> None:
    """Each task reads a whole dataset, one, two, three or five files to a job."""
    for files in d.popular(d.datasets(d.rng.choice([10, 20, 30]), min(MB, d.cache_bytes / 8))):
        d.submit(split(files, d.rng.choice([1, 2, 3, 5])))


def tuples(d: Draft) -> None:
    """Each job reads a random pair or triple of its task's dataset."""
    for files in d.popular(d.datasets(d.rng.choice([15, 30]), MB)):
        each = d.rng.choice([2, 3])
        d.submit([d.rng.sample(files, each) for _ in range(len(files) // each)])


def bulky(d: Draft) -> None:
    """Each job takes 50 to 90% of a cache, and tasks cut the dataset at different places."""
    size = d.cache_bytes / 10
    for files in d.popular(d.datasets(30, size)):
        d.submit(split(files[d.rng.randrange(4):], d.rng.randint(5, 9)))


def sparse(d: Draft) -> None:
    """Most tasks stream a part of each file, and a few read them whole."""
    for files in d.popular(d.datasets(10, 2 * MB)):
        d.submit(split(files, d.rng.choice([1, 2])), d.rng.choice([0.1, 0.1, 0.3, 0.5, 1]))


def blend(d: Draft) -> None:
    """Tasks of all those sorts share the datasets, and a region starts with some of them."""
    size = min(MB, d.cache_bytes / 8)
    datasets = d.datasets(20, size)
    for region in d.night.regions:
        d.night.warm += [dict(region=region, file=f) for f in d.rng.choice(datasets)[:int(d.cache_bytes / size / 2)]]
    for files in d.popular(datasets):
        some = files[d.rng.choice([0, 0, d.rng.randrange(15)]):]
        if d.rng.random() < 0.2:
            d.submit([d.rng.sample(some, 2) for _ in some[::2]])
        else:
            d.submit(split(some, d.rng.choice([1, 2, 3, 5])), d.rng.choice([1, 1, 1, 0.2]))


KINDS: dict[str, Callable[[Draft], None]] = {k.__name__: k for k in (splits, tuples, bulky, sparse, blend)}


def write_night(folder: Path, kind: str, seed: int) -> None:
    draft = Draft(random.Random(f"{kind}{seed}"))
    KINDS[kind](draft)
    night = draft.night
    witness = Witness(night)
    night.length = witness.finish_s
    night.topology["limit_s"] = round(6 * witness.finish_s)
    folder /= f"{kind}-{seed}"
    night.save(folder)
    (folder / "witness.json").write_text(json.dumps(dict(kind=kind, regions=len(night.regions), ratio=witness.ratio)))


def write(folder: Path, first: int, last: int) -> None:
    with ProcessPoolExecutor(8) as pool:
        for done in [pool.submit(write_night, folder, kind, seed) for kind, seed in product(KINDS, range(first, last + 1))]:
            done.result()


@dataclass
class Run:
    """One night's simulation, beside its witness's."""

    name: str
    kind: str
    regions: int
    witness: float
    ratio: float
    time: float  # over the witness's
    finished: bool
    pinned_evicted: float


def simulate(folder: Path, tessbench: str) -> list[Run]:
    nights = sorted(path.parent for path in folder.glob("*/witness.json"))
    output = subprocess.run([tessbench, "simulate", "--json", *nights], check=True, stdout=subprocess.PIPE).stdout
    runs = []
    for night, r in zip(nights, json.loads(output), strict=True):
        w = json.loads((night / "witness.json").read_text())
        runs.append(Run(night.name, w["kind"], w["regions"], w["ratio"], r["worst_refetch_ratio"], r["finish_over_bound"],
                        r["finished"], r["pinned_evicted_bytes"]))
    return runs


def figures(runs: list[Run]) -> str:
    if not runs:
        return f"{0:6}" + " " * 35
    ratios = [r.ratio for r in runs]
    return (f"{len(runs):6}{sum(x > BOUND for x in ratios):6}{max(ratios):7.2f}{geometric_mean(ratios):7.3f}"
            f"{geometric_mean(r.witness for r in runs):9.3f}{geometric_mean(r.time for r in runs):6.2f}")


def judge(folder: Path, tessbench: str) -> bool:
    runs = simulate(folder, tessbench)
    for r in runs:
        if r.ratio > BOUND or not r.finished or r.pinned_evicted:
            print(f"{r.name:12} {r.regions} regions: {r.ratio:.2f}, witness {r.witness:.2f}; {r.time:.2f} times its time"
                  + ("" if r.finished else "; UNFINISHED") + (f"; {r.pinned_evicted:.0f} pinned bytes evicted" if r.pinned_evicted else ""))
    groups = {kind: [r for r in runs if r.kind == kind] for kind in KINDS}
    groups |= {f"{n} regions": [r for r in runs if r.regions == n] for n in (1, 2, 3)} | {"all": runs}
    columns = "nights  over  worst   mean  witness  time"
    print(f"\n{'':10}{'The witness is within 1.3':41} | It is not\n{'':10}{columns} | {columns}")
    for name, group in groups.items():
        print(f"{name:10}{figures([r for r in group if r.witness <= BOUND])} | {figures([r for r in group if r.witness > BOUND])}")
    return all(r.finished and (r.ratio <= BOUND or r.witness > BOUND) for r in runs)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["write", where, first_seed, last_seed]:
            write(Path(where), int(first_seed), int(last_seed))
        case ["judge", where, program]:
            sys.exit(not judge(Path(where), program))
        case _:
            sys.exit(__doc__)
