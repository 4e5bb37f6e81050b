"""What the benchmarks share: programs, generated files, and a grid."""

import json
import os
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERE = Path(__file__).parent.resolve()
BYTES_PER_EVENT = 400


def run(*words: object) -> str:
    return subprocess.run([str(word) for word in words], check=True, stdout=subprocess.PIPE, text=True).stdout


def run_all(commands: Sequence[Sequence[object]]) -> None:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(lambda command: run(*command), commands))


@dataclass(frozen=True)
class Dataset:
    name: str
    files: int
    events: int  # in each

    def paths(self) -> list[Path]:
        return [Path("archive", self.name, f"part{number:03}.root") for number in range(self.files)]

    def shares(self, count: int) -> Iterator[list[tuple[Path, int, int]]]:
        """Cut all the events into equal shares, each a list of a file, a first entry and a last."""
        total = self.files * self.events
        for share in range(count):
            start, stop = total * share // count, total * (share + 1) // count
            ranges = ((path, start - i * self.events, stop - i * self.events) for i, path in enumerate(self.paths()))
            yield [(path, max(a, 0), min(b, self.events)) for path, a, b in ranges if a < self.events and b > 0]


def prepare(work: Path, datasets: Sequence[Dataset]) -> None:
    """Enter a folder, and build the programs and write the files there, unless an earlier run has."""
    work.mkdir(parents=True, exist_ok=True)
    os.chdir(work)
    compiler, *flags = shlex.split(run("root-config", "--cxx", "--cflags", "--libs"))
    sources = [HERE / "generate.cxx", HERE.parent / "rdataframe/dimuon.cxx"]
    run_all([[compiler, "-O2", path, "-o", path.stem, *flags] for path in sources if not Path(path.stem).exists()])
    files = [(path, dataset.events) for dataset in datasets for path in dataset.paths()]
    missing = [(path, events, seed) for seed, (path, events) in enumerate(files, 1) if not path.exists()]
    for path, _, _ in missing:
        path.parent.mkdir(parents=True, exist_ok=True)
    run_all([["./generate", *file] for file in sorted(missing, key=lambda file: -file[1])])


@contextmanager
def grid(datasets: Sequence[Dataset], pilots: int, slots: int, *options: str) -> Iterator[list[dict[str, Any]]]:
    """Start a grid on this process's cores with its caches warm, and yield its processes."""
    up = ["tess", "up", "--dir=grid", "--archive=archive", f"--mount={sys.prefix}", "--regions=1", "--caches=1"]
    # Running jobs may hold only a part of a cache, and here they read all the data at once.
    room = 3 * BYTES_PER_EVENT * sum(dataset.files * dataset.events for dataset in datasets)
    run(*up, f"--cache-size={room / 1e6:.0f}MB", f"--pilots={pilots}", f"--slots={slots}", *options, "--detach")
    os.environ["TESS_CONFIG"] = str(Path("grid/client.yaml").resolve())
    try:
        for dataset in datasets:
            run("tess", "dataset", "add", dataset.name, *(path.relative_to("archive") for path in dataset.paths()))
            read_all = ["sh", "-c", 'curl -s "$0" >/dev/null', "{input}"]
            run("tess", "submit", "--wait", "--stream", "--estimate=1m", "--dataset", dataset.name, "--", *read_all)
        os.sync()
        yield json.loads(Path("grid/processes.json").read_text())
    finally:
        run("tess", "down", "--dir=grid")
        shutil.rmtree("grid")
