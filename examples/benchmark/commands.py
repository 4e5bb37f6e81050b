"""Time one job, a large dataset and a large download with each build of tess in turn, three times."""

import argparse
import os
import time
from collections import defaultdict
from pathlib import Path
from statistics import median

from setting import run


def timed(*words: object) -> float:
    start = time.monotonic()
    run(*words)
    return time.monotonic() - start


def measure(tess: Path, grid: Path) -> dict[str, float]:
    shape = ["--regions=1", "--caches=1", "--pilots=4", "--slots=16"]
    run(tess, "up", "--dir", grid, "--archive=archive", *shape, "--detach")
    os.environ["TESS_CONFIG"] = str(grid / "client.yaml")
    try:
        took = {"submit --wait": median(timed(tess, "submit", "--wait", "--", "true") for _ in range(15))}
        took["version"] = median(timed(tess, "version") for _ in range(15))
        took["dataset add"] = timed(tess, "dataset", "add", "many", "many")
        task = run(tess, "submit", "--wait", "--count=20000", "--disk=10MB", "--", "echo", "{job}").strip()
        os.sync()
        took["get"] = timed(tess, "get", task, grid / "results")
        took["submit --count 1000000"] = timed(tess, "submit", "--count=1000000", "--require=never", "--", "true")
        return took
    finally:
        run(tess, "down", "--dir", grid)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", metavar="WORK", type=Path, help="a new folder, which needs 1 GB a run")
    parser.add_argument("builds", metavar="TESS", type=lambda path: Path(path).resolve(), nargs="+")
    args = parser.parse_args()
    args.work.mkdir(parents=True)
    os.chdir(args.work)
    for number in range(200_000):
        path = Path(f"archive/many/{number // 1000}/{number % 1000}.root")
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("w") as file:
            file.truncate(10**9 + number)
    times: dict[tuple[str, Path], list[float]] = defaultdict(list)
    # Nothing is deleted between runs, since ext4 may then be several times slower to make files.
    for number, tess in enumerate(args.builds * 3):
        for command, took in measure(tess, Path(f"grid{number}").resolve()).items():
            times[command, tess].append(took)
    for (command, tess), runs in sorted(times.items()):
        print(f"{command:22} {tess.name:10} {median(runs):.3g} s ({min(runs):.3g} to {max(runs):.3g})")


if __name__ == "__main__":
    main()
