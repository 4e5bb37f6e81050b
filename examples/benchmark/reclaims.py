"""Run tess.map over large files while 30% of the pilots are reclaimed, and see what each step and each reclaim cost.

Needs what speed.py does, and can share its WORK.
"""

import argparse
import json
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from functools import partial
from pathlib import Path
from typing import Any

import dimuon
import numpy as np
from setting import BYTES_PER_EVENT, Dataset, grid, prepare, run

import tess


def traced(address: tuple[str, int], passes: int, events: Any) -> tuple[np.ndarray, set[str]]:
    """Analyse some events, and tell the benchmark, since a lost step leaves no other trace."""
    step = " ".join(sys.argv[-3:])  # a URL that only this attempt has, and a range
    with socket.socket(type=socket.SOCK_DGRAM) as report:
        start = time.monotonic()
        report.sendto(json.dumps([step, start, start]).encode(), address)
        for _ in range(passes):  # as for systematic variations
            counts = dimuon.histograms(events)
        report.sendto(json.dumps([step, start, time.monotonic()]).encode(), address)
    return counts, {step}


def join(a: tuple[np.ndarray, set[str]], b: tuple[np.ndarray, set[str]]) -> tuple[np.ndarray, set[str]]:
    return a[0] + b[0], a[1] | b[1]


def listen(reports: socket.socket, calls: dict[str, list[tuple[float, float]]]) -> None:
    while True:
        step, start, end = json.loads(reports.recv(4096))
        calls.setdefault(step, []).append((start, end))


def reclaim(pilots: list[dict[str, Any]], notice: float) -> list[subprocess.Popen[bytes]]:
    """Take the pilots away, and start others in their place."""
    for pilot in pilots if notice else []:
        os.kill(pilot["pid"], signal.SIGTERM)
    time.sleep(notice)
    for pilot in pilots:
        if Path("/proc", str(pilot["pid"])).exists():
            os.kill(pilot["pid"], signal.SIGKILL)
    time.sleep(0.2)
    return [subprocess.Popen(pilot["argv"], stderr=subprocess.DEVNULL) for pilot in pilots]


def attempts(task: tess.Task) -> list[dict[str, Any]]:
    jobs = json.loads(run("tess", "show", "--json", "--limit=0", task.id))["jobs"]
    return [attempt for job in jobs for attempt in job["attempts"]]


def report(
    calls: dict[str, list[tuple[float, float]]], kept: set[str], tried: list[dict[str, Any]], gone: float
) -> None:
    spans = {step: max(end for _, end in times) - times[0][0] for step, times in calls.items()}
    lengths = sorted(spans[step] for step in kept)
    typical = lengths[int(np.searchsorted(np.cumsum(lengths), sum(lengths) / 2))]
    print(f"{len(kept)} steps; half the work in those over {typical:.1f} s; the longest {lengths[-1]:.1f} s")
    # Of an attempt that was lost, the last report may be seconds old, but it holds both times.
    cpu, slots = (sum((attempt.get("usage") or {}).get(name, 0) for attempt in tried) for name in ("cpu_s", "wall_s"))
    print(f"programs computed for {cpu / slots:.1%} of {slots:.0f} slot-seconds")
    print("attempts:", dict(Counter(attempt["outcome"] for attempt in tried)))
    lost = Counter(step.rsplit("/", 2)[0] for step in spans if step not in kept)
    seconds = sorted(round(gone - times[0][0], 1) for step, times in calls.items() if step not in kept)
    print(f"steps lost by each interrupted piece: {sorted(lost.values())}; their seconds: {seconds}")
    if max(lost.values(), default=0) > 1:
        sys.exit("a piece lost more than one step")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work", metavar="WORK", type=Path)
    parser.add_argument("--cores", type=int, default=16, help="each has a pilot of one slot")
    parser.add_argument("--large", type=int, default=4, help="files")
    parser.add_argument("--gigabytes", type=float, default=2, help="in each, if it has yet to be written")
    parser.add_argument("--passes", type=int, default=8, help="over each event")
    parser.add_argument("--save-every", type=float, default=5, help="seconds")
    parser.add_argument("--after", type=float, default=20, help="seconds until the reclaim")
    parser.add_argument("--notice", type=float, default=0, help="seconds")
    parser.add_argument("--seed", type=int, default=1, help="chooses the pilots")
    args = parser.parse_args()
    dataset = Dataset("large", args.large, int(args.gigabytes * 1e9 / BYTES_PER_EVENT))
    prepare(args.work, [dataset])
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])

    calls: dict[str, list[tuple[float, float]]] = {}
    reports = socket.socket(type=socket.SOCK_DGRAM)
    reports.bind(("127.0.0.1", 0))
    threading.Thread(target=listen, args=(reports, calls), daemon=True).start()
    with grid([dataset], args.cores, 1, "--lease=6s") as processes:
        expected = tess.map(dimuon.mapped, dataset.name, "Events", dimuon.COLUMNS).result()
        pilots = [process for process in processes if process["role"] == "pilot"]
        fn, start = partial(traced, reports.getsockname(), args.passes), time.monotonic()
        task = tess.map(fn, dataset.name, "Events", dimuon.COLUMNS, join, save_every=f"{args.save_every}s")
        time.sleep(args.after)
        gone = time.monotonic() + args.notice
        others = reclaim(random.Random(args.seed).sample(pilots, round(0.3 * len(pilots))), args.notice)
        try:
            counts, kept = task.result()
            wall, tried = time.monotonic() - start, attempts(task)
        finally:
            for pilot in others:
                pilot.terminate()
                pilot.wait()
    if not np.array_equal(counts, expected) or counts[0].sum() != dataset.files * dataset.events:
        sys.exit("the histograms differ from those of a run with no reclaim")
    print(f"{wall:.1f} s on {len(pilots)} slots, of which {len(others)} were reclaimed")
    report(calls, kept, tried, gone)


if __name__ == "__main__":
    main()
