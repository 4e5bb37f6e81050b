"""Time the way from an edit to its plot, and a set of small toys, on tess and on warm Dask, on the same cores.

Needs the tess command and package, uproot and Dask's distributed scheduler. Every answer is compared with a plain
process's. It writes its files in WORK and leaves them for the next run.
"""

import argparse
import os
import statistics
import sys
import time
import warnings
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import awkward as ak
import distributed
import numpy as np
import uproot
from setting import Dataset, grid

import tess

COLUMNS = ["met", "Muon_pt", "Muon_eta"]
BASKET, TOYS = 20_000, 60


def fill(cut: int, events: Any) -> tess.Sum:
    good = events.Muon_pt[(events.Muon_pt > cut) & (abs(events.Muon_eta) < 2.4)]
    return tess.Sum(np.histogram(events.met[ak.num(good) >= 1].to_numpy(), 50, (0, 200))[0])


def toy(seed: int) -> float:
    """Fit the mean of a sample by a scan."""
    sample, means = np.random.default_rng(seed).exponential(50, 5000), np.linspace(40, 60, 400)
    return float(min(means, key=lambda mean: (np.log(mean) + sample / mean).sum()))


def write(path: Path, events: int) -> None:
    rng, flat = np.random.default_rng(list(bytes(path))), ["met", *(f"x{i}" for i in range(7))]
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path) as file:
        tree = file.mktree("Events", dict.fromkeys(flat, "f4") | dict.fromkeys(COLUMNS[1:], "var * float32"))
        for _ in range(events // BASKET):
            counts = rng.poisson(1.5, BASKET)
            muons = rng.exponential(30, counts.sum()), rng.normal(0, 2, counts.sum())
            jagged = {name: ak.unflatten(x.astype("f4"), counts) for name, x in zip(COLUMNS[1:], muons, strict=True)}
            tree.extend(jagged | {name: rng.exponential(50, BASKET) for name in flat})


def read(path: Path) -> Any:
    with uproot.open({path: "Events"}, handler=uproot.MemmapSource, array_cache=None) as tree:
        return tree.arrays(filter_name=COLUMNS)


def fill_events(cut: int, events: Any) -> Any:
    return tess.plain(fill(cut, events))


def fill_file(cut: int, path: Path) -> Any:
    return fill_events(cut, read(path))


def on_dask(client: Any, work: Callable[[int, Any], Any], parts: list[Any], cut: int) -> Any:
    return client.submit(sum, client.map(partial(work, cut), parts, pure=False)).result()


def mapped(run: Callable[..., Any], name: str, cut: int, **options: Any) -> Any:
    return run(partial(fill, cut), name, columns=COLUMNS, **options).result(progress=False)


def measure(title: str, way: Callable[[int], Any], expected: list[Any], pause: float = 0) -> None:
    """The first two turns warm what can be warmed, and are shown apart."""
    took = []
    for turn, answer in enumerate(expected):
        time.sleep(pause)
        start = time.monotonic()
        found = way(turn)
        took.append(time.monotonic() - start)
        if not np.array_equal(found, answer):
            sys.exit(f"{title} gave another answer in turn {turn}")
    first, second, *warm = took
    spread = f"({min(warm):.2f}-{max(warm):.2f}; first {first:.2f}, {second:.2f})"
    print(f"{title:28} {statistics.median(warm):5.2f} s {spread}", flush=True)


def edits(dataset: Dataset, client: Any, cores: int, turns: int) -> None:
    name, paths = dataset.name, [path.resolve() for path in dataset.paths()]
    with ProcessPoolExecutor(cores) as plain:
        expected = [sum(plain.map(partial(fill_file, cut), paths)) for cut in range(turns)]
    measure(f"{name} Dask", partial(on_dask, client, fill_file, paths), expected)
    kept = client.map(read, paths, pure=False)
    measure(f"{name} Dask, events kept", partial(on_dask, client, fill_events, kept), expected)
    del kept
    measure(f"{name} tess.map after 6 s", partial(mapped, tess.map, name), expected[:4], pause=6)
    if hasattr(tess, "Pool"):
        with tess.Pool(slots=cores) as pool:
            measure(f"{name} Pool", partial(mapped, pool.map, name), expected)
            measure(f"{name} Pool, check=False", partial(mapped, pool.map, name, check=False), expected)


def toys(client: Any, cores: int, turns: int) -> None:
    def gathered(executor: Any, _turn: int) -> list[float]:
        return [future.result() for future in [executor.submit(toy, seed) for seed in range(TOYS)]]

    expected = [list(map(toy, range(TOYS)))] * turns
    measure("toys, one process", lambda _: list(map(toy, range(TOYS))), expected)
    measure("toys Dask", lambda _: client.gather(client.map(toy, range(TOYS), pure=False)), expected)
    with tess.Executor() as executor:
        measure("toys Executor.submit", partial(gathered, executor), expected)
        measure("toys, a chunk a slot", lambda _: [*executor.map(toy, range(TOYS), chunksize=TOYS // cores)], expected)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work", metavar="WORK", type=Path)
    parser.add_argument("--cores", type=int, default=4, help="for the session, the workers and every server")
    parser.add_argument("--small", type=int, default=16, help="files of 200,000 events")
    parser.add_argument("--large", type=int, default=32, help="files of 2,000,000 events")
    parser.add_argument("--turns", type=int, default=10, help="edits of the cut")
    args = parser.parse_args()
    warnings.simplefilter("ignore", DeprecationWarning)
    sizes = {"small": (args.small, 200_000), "large": (args.large, 2_000_000)}
    datasets = [Dataset(name, *size) for name, size in sizes.items() if size[0]]
    args.work.mkdir(parents=True, exist_ok=True)
    os.chdir(args.work)
    with ProcessPoolExecutor() as writers:
        files = [(path, one.events) for one in datasets for path in one.paths() if not path.exists()]
        for written in [writers.submit(write, *file) for file in files]:
            written.result()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    # Dask gets the settings that jobs have, since its own allocator's cost it a quarter.
    os.environ |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    os.environ |= {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(256 << 20)}
    start: Any = distributed.Client  # which has no annotations
    shape = {"n_workers": args.cores, "threads_per_worker": 1, "host": "127.0.0.1", "dashboard_address": None}
    with grid(datasets, 1, args.cores), start(**shape) as client:
        for dataset in datasets:
            edits(dataset, client, args.cores, args.turns)
        toys(client, args.cores, 5)


if __name__ == "__main__":
    main()
