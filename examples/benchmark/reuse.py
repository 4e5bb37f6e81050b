"""Measure what --reuse saves when a dataset grows by 2%, and what it costs on a first run.

Usage: reuse.py FOLDER [FILES [SECONDS]], where SECONDS is the CPU time that a file takes. It starts a grid in FOLDER.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import uproot

import tess

ENTRIES = 200_000
STEP = """
import hashlib, sys, time
while time.process_time() < float(sys.argv[2]): pass
print(hashlib.sha256(open(sys.argv[1], "rb").read()).hexdigest() * 300, file=open("out", "w"))
"""


def run(*words: object) -> str:
    return subprocess.check_output(["tess", *map(str, words)], text=True, stderr=subprocess.DEVNULL)


def add(archive: Path, numbers: list[int]) -> None:
    for number in numbers:
        with uproot.recreate(archive / "d" / f"{number:05}.root") as file:
            file.mktree("Events", {"x": "float32"}).extend({"x": np.random.default_rng(number).random(ENTRIES, "f")})
    run("dataset", "add", "d", "d/")


def command(seconds: float, **options: Any) -> tuple[list[int], object]:
    merge = ["sh", "-c", 'cat "$@" >"$0"', "{output}", "{parts}"]
    words = [sys.executable, "-c", STEP, "{input}", str(seconds)]
    task = tess.submit(words, files_per_job=10, output="out", merge=merge, **options)
    task.wait()
    jobs = task.get(Path(os.environ["TESS_CONFIG"]).with_name(f"got-{task.id}"))["jobs"]
    return [task.id], [file["blake3"] for job in jobs for file in job["files"]]


def mapped(seconds: float, **options: Any) -> tuple[list[int], object]:
    def fill(events: Any) -> Any:
        end = time.process_time() + seconds * len(events) / ENTRIES
        while time.process_time() < end:
            pass
        return tess.Sum(np.histogram(events.x.to_numpy(), 2500, (0, 1))[0])

    task = tess.map(fill, **options)
    return list({task.id, task.last_id}), task.result().tolist()


def measure(name: str, work: Callable[..., tuple[list[int], object]], seconds: float, **options: Any) -> object:
    began = time.monotonic()
    tasks, result = work(seconds, **options)
    wall = time.monotonic() - began
    shown = [json.loads(run("show", task, "--json")) for task in tasks]
    used = [attempt.get("usage", {}) for one in shown for job in one["jobs"] for attempt in job["attempts"]]
    cpu, slot, read = (sum(float(u.get(key, 0)) for u in used) for key in ("cpu_s", "wall_s", "read_bytes"))
    stored = sum(float(one["status"]["stored_bytes"]) for one in shown)
    print(
        f"{work.__name__:8}{name:16}{cpu:8.1f}{slot:8.1f}{wall:8.1f}{read / 1e6:9.1f}{stored / 1e6:11.2f}", flush=True
    )
    return result


def main(folder: Path, files: str = "100", seconds: str = "1") -> None:
    (archive := folder / "archive").joinpath("d").mkdir(parents=True)
    os.environ["TESS_CONFIG"] = f"{folder}/grid/client.yaml"
    mounts = [f"--mount={path}" for path in {sys.prefix, sys.base_prefix}]
    run("up", f"--dir={folder}/grid", f"--archive={archive}", "--regions=1", *mounts, "--detach")
    try:
        for is_new in (False, True):  # the new files shift nearly all the others
            add(archive, [number for number in range(int(files)) if (number % 50 == 3) == is_new])
        print(f"{'':24}   CPU s  slot s  wall s  read MB  stored MB")
        for work in (command, mapped):
            apart = {"env": {"APART": "1"}}  # or its jobs would be reused
            first = measure("first, plain", work, float(seconds), dataset="d@1", **apart)
            assert measure("first, --reuse", work, float(seconds), dataset="d@1", reuse=True) == first
            grown = measure("grown, plain", work, float(seconds), dataset="d@2", **apart)
            assert measure("grown, --reuse", work, float(seconds), dataset="d@2", reuse=True) == grown != first
    finally:
        run("down", f"--dir={folder}/grid")


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute(), *sys.argv[2:])
