"""Time tess.map over small files with and without its check, in turns, on a warm grid.

Needs the tess command and package, uproot, and ROOT with its compiler. It writes its files in WORK.
"""

import argparse
import statistics
import time
from pathlib import Path

import dimuon
from setting import BYTES_PER_EVENT, Dataset, grid, prepare

import tess


def once(dataset: Dataset, check: bool) -> tuple[float, float]:
    """Return the seconds of the whole map, and of result() once the task was done."""
    start = time.monotonic()
    task = tess.map(dimuon.mapped, dataset.name, "Events", dimuon.COLUMNS, check=check)
    task.wait()
    done = time.monotonic()
    if task.result()[0].sum() != dataset.files * dataset.events:
        raise SystemExit("events are missing")
    return time.monotonic() - start, time.monotonic() - done


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work", metavar="WORK", type=Path)
    parser.add_argument("--files", type=int, default=16, help="of 20 MB")
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=9)
    args = parser.parse_args()
    dataset = Dataset("small", args.files, int(20e6 / BYTES_PER_EVENT))
    prepare(args.work, [dataset])
    with grid([dataset], 1, args.slots):
        rounds = [{check: once(dataset, check) for check in (False, True)} for _ in range(1 + args.repeats)][1:]
    for check in (False, True):
        whole, last = ([times[check][i] for times in rounds] for i in (0, 1))
        spread = f"({min(whole):.2f}-{max(whole):.2f})"
        print(f"check={check}: {statistics.median(whole):.2f} s {spread}, result() {statistics.median(last):.2f} s")


if __name__ == "__main__":
    main()
