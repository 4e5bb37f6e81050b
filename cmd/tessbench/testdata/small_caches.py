"""Write small scenario folders whose caches are too small for the night.

    python3 -B small_caches.py DIR SEED

No schedule keeps every workload within P4's 1.3, so each night here is first given to `Witness`, a plain scheduler that
shares nothing with tess. A night that it cannot run within `PROVED` is drawn again. `finish_s` is the witness's time.
"""

import heapq
import random
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from hardships import Night, Record

BLOCK = 65536
MB = 1e6
PROVED = 1.2
USABLE = 0.75  # of a region's caches, since checkpoints may take a quarter
Block = tuple[str, int]


class Region:
    """What the witness knows of one region."""

    def __init__(self, night: Night, region: Record) -> None:
        self.room = int(USABLE * sum(c["bytes"] for c in region["cache_nodes"]) / BLOCK)
        self.block_s = BLOCK / region["link_bytes_per_s"]
        self.slots = [0.0] * sum(p["slots"] for p in night.topology["pilots"] if p["site"] == region["name"] + "-s")
        self.held: dict[Block, float] = {}  # each is pinned until then
        self.fetched: Counter[Block] = Counter()
        self.now = 0.0


class Witness:
    """Runs a night without faults, knowing only the jobs that have arrived, and never evicting a bound job's blocks.

    Each region in turn takes the job that it lacks least of, fetches the rest from an origin, and evicts what the fewest
    queued jobs read. A job larger than the cache passes through it. A reclaimed job could resume where it was, at no cost.
    """

    def __init__(self, night: Night) -> None:
        sizes = {f["name"]: f["size"] for f in night.files}

        def blocks(name: str, start: float, fraction: float) -> set[Block]:
            at = int(sizes[name] * start)
            return {(name, i) for i in range(at // BLOCK, -(-(at + int(sizes[name] * fraction)) // BLOCK))}

        self.regions = {r["name"]: Region(night, r) for r in night.topology["regions"]}
        for w in night.warm:
            self.regions[w["region"]].held.update(dict.fromkeys(blocks(w["file"], 0, 1), 0.0))
        self.left = [(j, set().union(*(blocks(f, j["start"], j["fraction"]) for f in j["inputs"]))) for j in night.jobs]
        self.reads: Counter[Block] = Counter()
        self.finish_s = 0.0
        while self.left:
            self.turn(min(self.regions.values(), key=lambda r: r.now))
        self.ratio = max(r.fetched.total() / len(r.fetched) for r in self.regions.values() if r.fetched)

    def turn(self, r: Region) -> None:
        queued = [(j, needs) for j, needs in self.left if j["submit_s"] <= r.now]
        others = [o for o in self.regions.values() if o is not r]

        def cost(needs: set[Block]) -> float:
            lacks = [b for b in needs if b not in r.held]
            return sum(3 if b in r.fetched else 1.5 if any(b in o.held for o in others) else 1 for b in lacks) / len(needs)

        if not queued:
            r.now += 0.25
            return
        job, needs = min(queued, key=lambda q: cost(q[1]))
        lacks = needs - r.held.keys()
        kept = needs if len(needs) <= r.room else needs - lacks
        demand = Counter(b for _, wants in queued for b in wants)
        excess = max(0, len(kept | r.held.keys()) - r.room)
        victims = sorted(r.held.keys() - kept, key=lambda b: (demand[b], max(r.now, r.held[b]), self.reads[b], b))[:excess]
        if (free_s := max((r.held[b] for b in victims), default=0)) > r.now:
            r.now = free_s
            return
        for b in victims:
            del r.held[b]
        r.fetched.update(lacks)
        self.reads.update(needs)
        r.now = max(r.now + len(lacks) * r.block_s, r.slots[0])
        end_s = r.now + job["compute_s"]
        heapq.heapreplace(r.slots, end_s)
        r.held.update({b: max(end_s, r.held.get(b, 0)) for b in kept})
        self.finish_s = max(self.finish_s, end_s)
        self.left.remove((job, needs))


def dataset(n: Night, name: str, files: int, size: float, spread: float = 0.4) -> list[str]:
    names = [n.file(size * n.rng.uniform(1 - spread, 1 + spread), f"{name}/f{i:03}") for i in range(files)]
    for f in n.files[-files:]:
        f["dataset"] = name
    return names


def task(n: Night, inputs: list[list[str]], job_s: float, **others: Any) -> None:
    """Add a task of its own user, with a job for each list of inputs. The estimates are only roughly right."""
    name = f"t{len(n.jobs)}"
    for files in inputs:
        n.job(files, job_s * n.rng.uniform(0.5, 1.5), **(dict(task=name, user="u" + name, estimate_s=job_s) | others))


def split(files: list[str], each: int) -> list[list[str]]:
    return [files[i:i + each] for i in range(0, len(files), each)]


def pairs(rng: random.Random) -> Night:
    """Random pairs of forty files, where a region's running jobs would want twice its caches."""
    n = Night(rng, 40, cache_bytes=6 * MB)
    files = dataset(n, "d", 40, MB, spread=0)
    for _ in range(6):
        task(n, [rng.sample(files, 2) for _ in range(20)], 3)
    return n


def dense(rng: random.Random) -> Night:
    """The same with nearly twice the pairs, of more users, through one cache in each region."""
    n = Night(rng, 40, caches=1, cache_bytes=12 * MB)
    files = dataset(n, "d", 40, MB, spread=0)
    for _ in range(11):
        task(n, [rng.sample(files, 2) for _ in range(20)], 3)
    return n


def mixed(rng: random.Random) -> Night:
    """The hardships' own load on forty files: one or two at random for each job, some streamed, and half arriving later."""
    n = Night(rng, 30, cache_bytes=6 * MB)
    n.load(files=40, size=MB, warm=0)
    n.churn(3)
    return n


def splits(rng: random.Random) -> Night:
    """One region, and six users who split a dataset of four times its caches in different ways, one of them backwards."""
    n = Night(rng, 60, regions=1, caches=3, pilots=6, cache_bytes=5 * MB)
    files = dataset(n, "d", 150, 0.4 * MB)
    for each in 1, 2, 3, 5, 7:
        task(n, split(files, each), 1 + each / 2)
    task(n, split(files[::-1], 4), 3)
    return n


def scattered(rng: random.Random) -> Night:
    """Eight regions, warm with yesterday's data, whose caches together hold a third of tonight's."""
    n = Night(rng, 40, regions=8, caches=1, pilots=2, cache_bytes=8 * MB)
    for d in range(12):
        files = dataset(n, f"d{d}", 32, 0.5 * MB)
        if d < 8:
            n.warm += [dict(region=n.regions[d], file=f) for f in files[rng.randrange(20):][:8]]
        for _ in range(1 + 4 // (d + 1)):
            task(n, split(files, rng.choice([1, 2, 3])), 3, submit_s=rng.choice([0, 0, rng.uniform(0, 8)]))
    return n


def popular(rng: random.Random) -> Night:
    """Each job reads a file of a long scan and one of a few calibration files, which a scan would flush from the cache."""
    n = Night(rng, 50, regions=2, cache_bytes=6 * MB)
    common = dataset(n, "calibration", 8, 0.6 * MB)
    for d in range(4):
        files = dataset(n, f"d{d}", 40, 0.5 * MB)
        for _ in range(1 + d % 2):
            task(n, [[f, *rng.choices(common, [1 / k for k in range(1, 9)])] for f in files], 3)
    return n


def late(rng: random.Random) -> Night:
    """Tasks arrive all night. Others follow each onto its data a little later, and one small dataset is asked for again and again."""
    n = Night(rng, 60, regions=2, cache_bytes=7 * MB)
    hot = dataset(n, "hot", 8, 0.5 * MB)
    for d in range(10):
        files = dataset(n, f"d{d}", 16, 0.5 * MB)
        for after in 0, rng.uniform(1, 3), rng.uniform(3, 6):
            task(n, split(files, rng.choice([1, 2])), 2, submit_s=5 * d + after)
        if d % 2 == 0:
            task(n, split(hot, 1), 1.5, submit_s=5 * d)
    return n


def sparse(rng: random.Random) -> Night:
    """Tasks stream overlapping parts of large files, and two read some of them whole."""
    n = Night(rng, 50, regions=2, cache_bytes=8 * MB)
    files = dataset(n, "d", 50, 3 * MB, spread=0.3)
    for fraction in 0.05, 0.1, 0.1, 0.2, 0.3:
        task(n, split(files, rng.choice([1, 2])), 3, start=rng.uniform(0.3, 0.4), fraction=fraction)
    for _ in range(2):
        task(n, split(files[20:28], 1), 4)
    return n


def giants(rng: random.Random) -> Night:
    """A file and a job that are each larger than the cache arrive while long jobs run, and more of those wait."""
    n = Night(rng, 70, regions=1, caches=1, cache_bytes=12 * MB)
    files = dataset(n, "d", 12, 0.6 * MB)
    for _ in range(4):
        task(n, split(files, 1), 7)
    for _ in range(4):
        task(n, split(files, 1), 7, fraction=0.9)
    task(n, [dataset(n, "huge", 1, 16 * MB, spread=0)], 2, submit_s=9)
    task(n, [dataset(n, "many", 30, 0.5 * MB)], 2, submit_s=20)
    return n


def reclaimed(rng: random.Random) -> Night:
    """Long jobs with large checkpoints lose their machines all night, a site comes and goes, and the leader dies twice."""
    n = Night(rng, 50, cache_bytes=6 * MB)
    n.topology["checkpoint_bytes"] = 50000
    for d in range(3):
        files = dataset(n, f"d{d}", 48, 0.6 * MB)
        for each in 2, 3, 4:
            task(n, split(files, each), 6, checkpoints=each != 3)
    n.churn(0.7, n.pilots[3:])
    n.at(15, "reclaim", "site", "r0-s", 6)
    for time_s in 10, 27:
        n.at(time_s, "kill", "control", "control", 3)
    return n


def lopsided(rng: random.Random) -> Night:
    """The region with most of the slots has the least cache, and its caches differ in size."""
    n = Night(rng, 50, regions=2, cache_bytes=12 * MB)
    for cache, size in zip(n.topology["regions"][0]["cache_nodes"], (4.5 * MB, 7 * MB), strict=True):
        cache["bytes"] = size
    for pilot in n.topology["pilots"][:3]:
        pilot.update(slots=16, memory_mb=48000)
    files = dataset(n, "d", 90, MB)
    for job_s in 1, 2, 2, 3, 5:
        task(n, split(files, 1), job_s)
    return n


def battered(rng: random.Random) -> Night:
    """Faults of every sort, after any of which room that was promised to a job or an order might never come back."""
    n = Night(rng, 35, regions=2, cache_bytes=6 * MB)
    for d in range(3):
        files = dataset(n, f"d{d}", 40, 0.6 * MB)
        for each in 1, 2, 3:
            task(n, split(files, each), 3, fraction=rng.choice([1, 1, 0.5]))
    n.batter()
    return n


def headless(rng: random.Random) -> Night:
    """Streams and checkpoints fill the caches while, time and again, there is no leader to allow an eviction."""
    n = sparse(rng)
    n.topology["checkpoint_bytes"] = 30000
    time_s = 4.0
    while time_s < 70:
        if rng.random() < 0.4:
            lasts = rng.choice([4, 8, 14])
            for i, target in enumerate(["follower", "follower", "control"]):
                n.at(time_s + i / 10, "kill", "control", target, lasts)
        else:
            lasts, action = 3, rng.choice(["kill", "pause", "partition"])
            n.at(time_s, action, "control", "control", lasts, one_way=action == "partition" and rng.random() < 0.5)
        n.outage_s += lasts
        time_s += lasts + rng.uniform(6, 10)
    return n


def drawn(rng: random.Random) -> Night:
    """The grid, the data and each task's habits are all drawn, so that a new seed is a new sort of night."""
    regions, caches = rng.randint(1, 4), rng.randint(1, 3)
    n = Night(rng, 40, regions, caches, slots=rng.choice([2, 4, 8]), cache_bytes=round(max(4.5, rng.uniform(8, 20) / caches) * MB))
    n.topology["checkpoint_bytes"] = rng.choice([256, 30000])
    parts, size = rng.randint(1, 5), rng.choice([0.2, 0.5, 1]) * MB
    for d in range(parts):
        files = dataset(n, f"d{d}", int(40 * MB * regions**0.7 / parts / size), size, spread=rng.choice([0.1, 0.9]))
        for _ in range(rng.randint(2, 4)):
            some = files[rng.randrange(len(files) // 2):] if rng.random() < 0.4 else files
            some = rng.choice([some, some, some[::-1], rng.sample(some, len(some))])
            fraction = rng.choice([1, 1, 1, 0.5, 0.1])
            task(n, split(some, rng.randint(1, 3) * (2 if size < 0.5 * MB else 1)), rng.choice([1, 2, 5]), fraction=fraction,
                 start=rng.uniform(0, 1 - fraction), checkpoints=rng.random() < 0.7, submit_s=rng.choice([0, 0, rng.uniform(0, 15)]))
    if rng.random() < 0.6:
        n.churn(rng.choice([1, 3]))
    return n


def main(folder: str, seed: str) -> None:
    builders: list[Callable[[random.Random], Night]] = [
        pairs, dense, mixed, splits, scattered, popular, late, sparse, giants, reclaimed, lopsided, battered, headless, drawn,
    ]
    for build in builders:
        rng = random.Random(build.__name__ + seed)
        while (witness := Witness(night := build(rng))).ratio > PROVED:
            print(f"{build.__name__}: drawn again, after {witness.ratio:.2f}")
        print(f"{build.__name__}: {len(night.jobs)} jobs; the witness fetches {witness.ratio:.2f} times and ends at {witness.finish_s:.0f} s")
        night.length = witness.finish_s
        night.topology["limit_s"] = round(4 * witness.finish_s + night.outage_s)
        night.save(Path(folder, "small-" + build.__name__))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
