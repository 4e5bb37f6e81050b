"""Write small scenario folders with faults that `tessbench generate` never draws.

    python3 hardships.py DIR SEED

They are written from the folder format alone, and share no code with the generator. Each takes a core or less
and a few minutes at most. Their `finish_s` is only the length aimed at, so they test promises and not speed.
"""

import json
import random
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

Record = dict[str, Any]
FOR_EVER = 1000


class Night:
    """A scenario under construction: equal regions of one site each."""

    def __init__(self, rng: random.Random, length: float, regions: int = 3, caches: int = 2, pilots: int = 3,
                 slots: int = 4, cache_bytes: float = 4e8, rtt_ms: float = 9) -> None:
        self.rng, self.length = rng, length
        self.origins = ["origin-a", "origin-b"]
        self.regions = [f"r{i}" for i in range(regions)]
        self.pilots = [f"{r}-p{k}" for r in self.regions for k in range(pilots)]
        self.slots = slots * len(self.pilots)
        kinds = ["cloud", "university", "backfill"]
        self.topology: Record = dict(
            limit_s=10 * length, notice_s=0.12, checkpoint_interval_s=1.2, checkpoint_bytes=256, output_bytes=32768,
            control_at="origin-a", rtt_between_regions_ms=12,
            origins=[dict(name=o, egress_bytes_per_s=5e6) for o in self.origins],
            regions=[dict(name=r, online_at_start=True, link_bytes_per_s=1e6, rtt_ms=dict.fromkeys(self.origins, rtt_ms),
                          cache_nodes=[dict(name=f"{r}-c{k}", bytes=cache_bytes) for k in range(caches)])
                     for r in self.regions],
            sites=[dict(name=f"{r}-s", region=r, kind=kinds[i % 3], rtt_to_cache_ms=0.5) for i, r in enumerate(self.regions)],
            pilots=[dict(name=p, site=p.split("-")[0] + "-s", slots=slots, memory_mb=3000 * slots, online_at_start=True)
                    for p in self.pilots],
        )
        self.files: list[Record] = []
        self.warm: list[Record] = []
        self.jobs: list[Record] = []
        self.events: list[Record] = []
        self.outage_s = 0.0  # for which no job can be bound

    def file(self, size: float, name: str = "") -> str:
        name = name or f"d/f{len(self.files)}"
        self.files.append(dict(name=name, dataset="d", size=int(size), origin=self.rng.choice(self.origins),
                               content_seed=self.rng.getrandbits(62)))
        return name

    def job(self, inputs: list[str], compute_s: float, **others: Any) -> None:
        self.jobs.append(dict(job=f"j{len(self.jobs)}", submit_s=0, user="u", task="t", inputs=inputs, start=0, fraction=1,
                              compute_s=compute_s, estimate_s=compute_s, cores=1, memory_mb=1000, checkpoints=True, tag="") | others)

    def load(self, files: int = 30, size: float = 5e5, job_s: float = 4, warm: float = 0.5, busy: float = 1) -> list[str]:
        """Add files, and tasks over them that keep that share of the slots busy. Half arrive during the night."""
        rng = self.rng
        names = [self.file(size * rng.uniform(0.3, 1.7)) for _ in range(files)]
        self.warm += [dict(region=rng.choice(self.regions), file=f) for f in names if rng.random() < warm]
        work = left = busy * self.length * self.slots
        while left > 0:
            fraction = rng.choice([1, 1, 1, 0.1])
            task = dict(task=f"t{len(self.jobs)}", user=f"u{rng.randrange(5)}", checkpoints=rng.random() < 0.8, fraction=fraction,
                        submit_s=0 if left > work / 2 else rng.uniform(0, 0.7 * self.length))
            for _ in range(rng.randint(1, 25)):
                compute_s = job_s * rng.uniform(0.3, 1.7)
                left -= compute_s
                self.job(rng.sample(names, rng.choice([1, 1, 2])), compute_s, start=rng.uniform(0, 1 - fraction), **task)
        return names

    def at(self, time_s: float, action: str, kind: str, target: str, lasts: float = 0, one_way: bool = False) -> None:
        """Add a fault. One that leaves its target down is followed by a join, unless it lasts 0."""
        event: Record = dict(time_s=time_s, action=action, kind=kind, target=target)
        if action in ("pause", "partition"):
            event.update(duration_s=lasts, one_way=one_way)
        elif lasts:
            self.at(time_s + lasts, "join", kind, target)
        self.events.append(event)

    def churn(self, gap: float, pilots: list[str] | None = None) -> None:
        """Take a pilot away for a moment about once a gap, a third of the time without notice."""
        time_s = 1.0
        while time_s < self.length:
            self.at(time_s, self.rng.choice(["reclaim", "reclaim", "kill"]), "pilot", self.rng.choice(pilots or self.pilots), 0.5)
            time_s += gap * self.rng.uniform(0.7, 1.3)

    def batter(self) -> None:
        """Add any action on any kind of target, from the first instant. Only the disks that cannot be replaced take turns."""
        targets = dict(
            pilot=self.pilots, site=[f"{r}-s" for r in self.regions], region=self.regions, origin=self.origins,
            cache=[c["name"] for r in self.topology["regions"] for c in r["cache_nodes"]],
            relay=[f"{r}-relay-{k}" for r in self.regions for k in range(2)],
            store=[f"store-{k}" for k in range(3)], control=["control", "follower"],
        )
        for kind, names in targets.items():
            time_s = self.rng.choice([0, self.rng.uniform(0, 8)])
            while time_s < self.length:
                action = self.rng.choice(["kill", "reclaim", "pause", "partition", "partition", "wipe", "rollback", "corrupt"])
                lasts = 0 if action == "corrupt" else self.rng.choice([0.2, 1, 2.5, 6])
                self.at(time_s, action, kind, self.rng.choice(names), lasts, one_way=action == "partition" and self.rng.random() < 0.5)
                repair_s = 12 if kind in ("store", "control") and action in ("wipe", "rollback", "corrupt") else 0
                time_s += lasts + repair_s + self.rng.uniform(0.3, 12 if kind in ("site", "region") else 4)

    def save(self, folder: Path) -> None:
        sizes = {f["name"]: f["size"] for f in self.files}
        tags = [j["tag"] for j in self.jobs]
        sound = [j for j in self.jobs if not j["tag"]]
        bounds = dict(finish_s=self.length, least_origin_bytes=0, work_slot_s=sum(j["compute_s"] * j["cores"] for j in sound),
                      read_bytes=sum(int(sizes[f] * j["fraction"]) for j in sound for f in j["inputs"]),
                      must_commit=len(sound), must_fail=tags.count("fails"), must_stay_queued=tags.count("parked"))
        self.events.sort(key=lambda e: e["time_s"])
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "topology.json").write_text(json.dumps(self.topology))
        (folder / "bounds.json").write_text(json.dumps(bounds))
        for name, lines in dict(files=self.files, warm=self.warm, jobs=self.jobs, events=self.events).items():
            (folder / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))


def edges(rng: random.Random) -> Night:
    """Odd sizes, names and shapes, and no fault."""
    n = Night(rng, 15, regions=1, caches=1, pilots=2)
    n.topology["output_bytes"] = 10
    files = [n.file(size) for size in (0, 1, 15, 16, 65535, 65536, 65537, 3e6)]
    files += [n.file(1000, name) for name in ("/store/Run 1/a b.root", "é/ü%20#?.root", "x/{input}", "-dash", "q/'\"$x;.root")]
    for start, fraction in (0, 1), (0.5, 0.5), (0.99, 0.01), (0, 0):
        for f in files:
            n.job([f], 0.3, start=start, fraction=fraction)
    n.job([], 0)
    n.job(files * 20, 1, submit_s=5)
    n.job(files[4:6], 1, job=17, user=3, task=9, cores=4, memory_mb=12000)
    n.job(files[4:6], 1, job="A b/{c}", user="Ann O'Neil", estimate_s=1e7)
    n.job(files[4:6], 1, tag="parked", cores=64)
    for _ in range(15):
        n.job(files[1:2], 0.2, task="broken", tag="fails", checkpoints=False)
    return n


def no_return(rng: random.Random) -> Night:
    """Servers of every kind die for good, and so do one region's relays, another's caches and the whole of a third."""
    n = Night(rng, 30, regions=4)
    n.load(busy=0.6)
    n.at(3, "kill", "control", "control")
    n.at(5, "kill", "cache", "r0-c0")
    n.at(6, "wipe", "store", "store-0")
    n.at(9, "wipe", "control", "control")
    n.at(11, "kill", "region", "r2")
    for k in range(2):
        n.at(7, "kill", "relay", f"r1-relay-{k}")
        n.at(13, "kill", "cache", f"r3-c{k}")
    n.churn(3, n.pilots[:6])
    return n


def hung(rng: random.Random) -> Night:
    """The same, but they freeze or fall mute, so that no connection closes."""
    n = Night(rng, 30, regions=4)
    n.load(busy=0.6)
    frozen = [("control", "control"), ("cache", "r0-c0"), ("relay", "r0-relay-0"), ("pilot", "r1-p0"), ("cache", "r3-c0")]
    mute = [("store", "store-1"), ("cache", "r3-c1"), ("region", "r2"), ("control", "control"), ("pilot", "r0-p0")]
    for i, (one, other) in enumerate(zip(frozen, mute, strict=True)):
        n.at(3 + 2 * i, "pause", *one, FOR_EVER)
        n.at(4 + 2 * i, "partition", *other, FOR_EVER, one_way=True)
    return n


def outages(rng: random.Random) -> Night:
    """Outages of many leases: both origins, two regions, a majority of matchmakers, and every store."""
    n = Night(rng, 45)
    n.load(job_s=7, warm=0.3)
    for origin in n.origins:
        n.at(2, "partition", "origin", origin, 25)
    n.at(5, "partition", "region", "r0", 30, one_way=True)
    n.at(8, "pause", "region", "r1", 20)
    for i, target in enumerate(["follower", "follower", "control"]):
        n.at(10 + i / 10, "kill", "control", target, 6)
        n.at(38, "kill", "store", f"store-{i}", 10)
    n.churn(2, n.pilots[6:])
    return n


def rot(rng: random.Random) -> Night:
    """Disks of every kind rot, and nobody replaces them."""
    n = Night(rng, 40)
    n.topology["checkpoint_bytes"] = 20000
    n.load()
    n.at(8, "corrupt", "store", "store-0")
    n.at(24, "wipe", "store", "store-1", 1)
    for time_s in 4, 13, 22:
        n.at(time_s, "corrupt", "control", "control")
        n.at(time_s + 3, "kill", "control", "control", 2)
    for time_s in range(3, 36, 3):
        n.at(time_s, "corrupt", "cache", f"{rng.choice(n.regions)}-c{time_s % 2}")
        n.at(time_s + 1, "corrupt", "pilot", rng.choice(n.pilots))
    n.churn(2)
    return n


def stores_in_turn(rng: random.Random) -> Night:
    """Each store loses its disk twice, so outputs last only by repair."""
    n = Night(rng, 40)
    n.load(job_s=1.5)
    for i in range(6):
        n.at(6 + 6 * i, rng.choice(["wipe", "rollback"]), "store", f"store-{i % 3}", 1)
    return n


def roomy(rng: random.Random) -> Night:
    """No cache fails or fills, so nothing excuses a second fetch."""
    n = Night(rng, 35, caches=3)
    n.load(files=120, size=1e6, warm=0.2)
    n.at(4, "kill", "control", "control", 1)
    n.at(10, "pause", "control", "control", 4)
    n.at(15, "kill", "relay", "r0-relay-0", 2)
    n.at(18, "partition", "site", "r1-s", 4)
    n.churn(1)
    return n


def lenders(rng: random.Random) -> Night:
    """The origins are slow, and the region that holds the data fails while others copy from it."""
    n = Night(rng, 35, regions=4, pilots=2)
    n.warm = [dict(region="r0", file=f) for f in n.load(files=100, warm=0)[:90]]
    for origin in n.topology["origins"]:
        origin["egress_bytes_per_s"] = 2e5
    n.at(3, "corrupt", "cache", "r0-c0")
    n.at(6, "kill", "cache", "r0-c1", 2)
    n.at(10, "partition", "region", "r0", 5, one_way=True)
    n.at(18, "pause", "cache", "r0-c1", 8)
    n.at(22, "rollback", "cache", "r0-c0", 1)
    n.churn(3)
    return n


def flapping(rng: random.Random) -> Night:
    """Every two seconds a server of each kind goes and comes back."""
    n = Night(rng, 30)
    n.load(job_s=6)
    for i in range(1, 14):
        n.at(2 * i, "kill", "cache", f"r0-c{i % 2}", 0.3)
        n.at(2 * i, "partition", "region", "r2", 1)
        n.at(2 * i + 0.2, "kill", "store", f"store-{i % 3}", 0.5)
        n.at(2 * i + 0.5, "kill", "relay", f"r1-relay-{i % 2}", 0.6)
        n.at(2 * i + 0.7, "pause", "control", "control", 1.3)
        n.at(2 * i + 1, "kill", "origin", n.origins[i % 2], 0.4)
    n.churn(1.5)
    return n


def far(rng: random.Random) -> Night:
    """Large checkpoints follow their jobs over long links, as whole sites go."""
    n = Night(rng, 30, caches=1, rtt_ms=150)
    n.topology.update(rtt_between_regions_ms=200, checkpoint_interval_s=3, notice_s=0.5, checkpoint_bytes=200000)
    n.load(job_s=12, busy=0.8)
    n.at(9, "reclaim", "site", "r0-s", 20)
    n.at(14, "kill", "site", "r1-s", 20)
    n.at(20, "kill", "control", "control", 3)
    return n


def wide(rng: random.Random) -> Night:
    """Wide jobs displace narrow ones while leaders and pilots fail."""
    n = Night(rng, 35, pilots=2, slots=8)
    files = n.load(job_s=7, warm=0.9, busy=0.6)
    for i in range(36):
        n.job([rng.choice(files)], rng.uniform(1, 6), task=f"w{i}", user=f"w{i // 12}", submit_s=0.8 * i,
              cores=rng.choice([4, 6, 8]), checkpoints=i % 2 == 0)
    for time_s in range(5, 35, 6):
        n.at(time_s, rng.choice(["kill", "partition"]), "control", "control", 2)
        n.at(time_s + 2, "partition", "pilot", rng.choice(n.pilots), 3, one_way=True)
    n.churn(1.5)
    return n


def anything(rng: random.Random) -> Night:
    """Faults of every sort, in a grid of any shape."""
    n = Night(rng, 35, regions=rng.randint(1, 4), caches=rng.randint(1, 4), pilots=rng.randint(2, 3), rtt_ms=rng.choice([1, 9, 60]))
    n.topology.update(checkpoint_bytes=rng.choice([256, 30000]), output_bytes=rng.choice([100, 32768, 200000]))
    n.load(files=rng.choice([5, 40]), job_s=rng.choice([2, 5, 9]), warm=rng.random(), busy=0.8)
    n.batter()
    return n


def main(folder: str, seed: str) -> None:
    builders: list[Callable[[random.Random], Night]] = [
        edges, no_return, hung, outages, rot, stores_in_turn, roomy, lenders, flapping, far, wide, anything,
    ]
    for build in builders:
        build(random.Random(build.__name__ + seed)).save(Path(folder, build.__name__.replace("_", "-")))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
