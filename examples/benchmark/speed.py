"""Time real analyses as plain processes, on a warm tess grid and on Dask, all on the same cores.

Needs the tess command and package, ROOT with its compiler, uproot, Dask's distributed scheduler and curl.
It writes its files in WORK and leaves them for the next run. They and the grid's cache take twice the datasets' size.
"""

import argparse
import os
import shutil
import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import dimuon
import distributed
import limits
import numpy as np
import uproot
from setting import BYTES_PER_EVENT, HERE, Dataset, grid, prepare, run, run_all

import tess

PYTHON = sys.executable
# For each analysis: its command, the files that it needs, its output and its merge.
ANALYSES = {
    "uproot": (
        [PYTHON, "dimuon.py"],
        ["dimuon.py", "add.py", str(Path(tess.__file__).parent)],
        "hist.npy",
        [PYTHON, "add.py"],
    ),
    "rdataframe": (["./dimuon"], ["dimuon"], "hist.root", [f"{sys.prefix}/bin/hadd", "-f"]),
}


def load(path: Path) -> np.ndarray:
    if path.suffix == ".npy":
        return np.asarray(np.load(path))
    with uproot.open(path) as file:
        return np.stack([file[name].values(flow=True) for name in ("met", "mass", "ht", "top")])


def plain(analysis: str, dataset: Dataset, cores: int) -> np.ndarray:
    """One process a core, each started once with an equal share of the events, and one merge."""
    command, _, output, merge = ANALYSES[analysis]
    parts = [f"out/{share}-{output}" for share in range(cores)]
    shares = ([word for one in share for word in one] for share in dataset.shares(cores))
    run_all([[*command, part, *share] for part, share in zip(parts, shares, strict=True)])
    run(*merge, f"out/{output}", *parts)
    return load(Path("out", output))


def submitted(analysis: str, dataset: Dataset, stream: bool) -> np.ndarray:
    command, send, output, merge = ANALYSES[analysis]
    task = tess.submit(
        [*command, output, "{input}", "{first}", "{last}"],
        dataset=dataset.name,
        files_per_job=dataset.files,
        entries="Events",
        stay_up=True,
        stream=stream,
        send=send,
        output=output,
        merge=[*merge, "{output}", "{parts}"],
        env={"PATH": os.environ["PATH"]},
    )
    task.wait()
    task.get("out/task")
    return load(Path("out/task/0", output))


def mapped(dataset: Dataset) -> np.ndarray:
    return np.asarray(tess.map(dimuon.mapped, dataset.name, "Events", dimuon.COLUMNS, chunk_size=dimuon.CHUNK).result())


def count_entries(path: str) -> int:
    with uproot.open({path: "Events"}) as tree:
        return int(tree.num_entries)


def on_dask(client: Any, dataset: Dataset) -> np.ndarray:
    """Count the entries, run a task for each range and add the results as a tree, as coffea does."""
    paths = [str(path.resolve()) for path in dataset.paths()]
    counts = client.gather(client.map(count_entries, paths, pure=False))
    size = 2 * dimuon.CHUNK
    ranges = [(path, at, min(at + size, n)) for path, n in zip(paths, counts, strict=True) for at in range(0, n, size)]
    parts = client.map(dimuon.analyse, *zip(*ranges, strict=True), pure=False)
    while len(parts) > 1:
        parts = [client.submit(sum, parts[at : at + 16], pure=False) for at in range(0, len(parts), 16)]
    return np.asarray(parts[0].result())


def dask_client(cores: int) -> Any:
    start: Any = distributed.Client  # which has no annotations
    with mock.patch.dict(os.environ):  # it sets variables for its workers that would slow the plain processes
        return start(n_workers=cores, threads_per_worker=1, host="127.0.0.1", dashboard_address=None)


def busy_seconds() -> float:
    """CPU time used so far on this process's cores, by anyone."""
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    return sum(int(row[i]) for row in rows if row[0] in mine for i in (1, 2, 3, 6, 7)) / os.sysconf("SC_CLK_TCK")


def compare(dataset: Dataset, ways: dict[str, Callable[[], np.ndarray]], repeats: int) -> None:
    """Run the ways in turn, after one round that is not timed, and check each result against the first way's."""
    walls: dict[str, list[float]] = {name: [] for name in ways}
    cpus: dict[str, list[float]] = {name: [] for name in ways}
    expected = None
    for _ in range(1 + repeats):
        for name, way in ways.items():
            shutil.rmtree("out", ignore_errors=True)
            os.mkdir("out")
            start, busy = time.monotonic(), busy_seconds()
            result = way()
            walls[name].append(time.monotonic() - start)
            cpus[name].append(busy_seconds() - busy)
            expected = result if expected is None else expected
            if not np.array_equal(result, expected) or result[0].sum() != dataset.files * dataset.events:
                sys.exit(f"{name} over {dataset.name} gave other histograms")
    base = statistics.median(next(iter(walls.values()))[1:])
    for name, (first, *timed) in walls.items():
        wall, cpu = statistics.median(timed), statistics.median(cpus[name][1:])
        spread = f"({min(timed):.2f}-{max(timed):.2f}, first {first:.2f})"
        print(f"{dataset.name} {name:17} {wall:5.2f} s {spread} {wall / base:.2f}x, {cpu:.0f} CPU-s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work", metavar="WORK", type=Path)
    parser.add_argument("--cores", type=int, default=16, help="for the programs, the pilot and every server")
    parser.add_argument("--small", type=int, default=100, help="files of 20 MB")
    parser.add_argument("--large", type=int, default=4, help="files of 2 GB")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs of each way")
    parser.add_argument("--only", choices=list(ANALYSES), help="run one analysis")
    args = parser.parse_args()
    sizes = {"small": (args.small, 20e6), "large": (args.large, 2e9)}
    datasets = [Dataset(name, n, int(size / BYTES_PER_EVENT)) for name, (n, size) in sizes.items() if n]
    prepare(args.work, datasets)
    for name in ("dimuon.py", "add.py"):
        shutil.copy(HERE / name, name)
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    os.environ |= {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}  # as in a job, and in Dask

    for dataset in datasets:
        print(dataset.name, limits.describe(dataset.paths(), dimuon.COLUMNS), flush=True)
    with grid(datasets, 1, args.cores):
        start = time.monotonic()
        with dask_client(args.cores) as client:
            print(f"Dask's workers took {time.monotonic() - start:.2f} s to start and import, which no run counts")
            for dataset in datasets:
                for analysis in [args.only] if args.only else ANALYSES:
                    ways: dict[str, Callable[[], np.ndarray]] = {
                        f"{analysis} plain": partial(plain, analysis, dataset, args.cores),
                        f"{analysis} stream": partial(submitted, analysis, dataset, True),
                        # The pilot keeps these for a minute, so only the first run may have to fetch them.
                        f"{analysis} files": partial(submitted, analysis, dataset, False),
                    }
                    if analysis == "uproot":
                        ways |= {"tess.map": partial(mapped, dataset), "Dask": partial(on_dask, client, dataset)}
                    compare(dataset, ways, args.repeats)


if __name__ == "__main__":
    main()
