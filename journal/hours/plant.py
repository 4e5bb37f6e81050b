"""Write a small night with one planted bottleneck: plant.py KIND SEED DIR. tessbench must be on the PATH."""

import json
import random
import subprocess
import sys
from pathlib import Path
from typing import Any

Rows = list[dict[str, Any]]


def read(path: Path) -> Rows:
    return [json.loads(line) for line in path.read_text().splitlines()]


def plant(kind: str, t: dict[str, Any], jobs: Rows, events: Rows, bounds: dict[str, float]) -> None:
    """Slow one resource, so that by itself it needs about 1.6 times the night's bound.

    Regions fetch about twice the least bytes.
    """
    night = 1.6 * bounds["finish_s"]
    caches = [c for r in t["regions"] for c in r["cache_nodes"]]
    if kind == "link":
        for r in t["regions"]:
            r["link_bytes_per_s"] = 2 * bounds["least_origin_bytes"] / night / len(t["regions"])
        t["output_bytes"] = 200
    elif kind == "origin":  # the grid is not told
        for o in t["origins"]:
            factor = 2 * bounds["least_origin_bytes"] / night / len(t["origins"]) / o["egress_bytes_per_s"]
            events.append({"time_s": 0, "action": "throttle", "kind": "origin", "target": o["name"], "factor": factor})
    elif kind == "cache":
        for c in caches:
            c["serve_bytes_per_s"] = bounds["read_bytes"] / night / len(caches)
    elif kind == "site_link":  # of the largest site in each region
        slots = {s["name"]: sum(p["slots"] for p in t["pilots"] if p["site"] == s["name"]) for s in t["sites"]}
        for r in t["regions"]:
            site = max((s for s in t["sites"] if s["region"] == r["name"]), key=lambda s: slots[s["name"]])
            site["link_bytes_per_s"] = bounds["read_bytes"] / night * slots[site["name"]] / sum(slots.values()) / 3
    elif kind == "machine":  # a third of the jobs fit a fifth of the pilots
        for p in t["pilots"][::5]:
            p["memory_mb"] = 100_000 * p["slots"]
        for j in jobs:
            if random.Random(str(j["task"])).random() < 1 / 3:
                j["memory_mb"] = 99_000
    elif kind == "reclaim":
        for j in jobs:
            j["checkpoints"] = False
        events.clear()
        for p in t["pilots"]:
            at = 0.0
            while p["online_at_start"] and (at := at + 1 + random.expovariate(9 / night)) < 0.8 * night:
                events.append({"time_s": at, "action": "reclaim", "kind": "pilot", "target": p["name"]})
                events.append({"time_s": at + 0.5, "action": "join", "kind": "pilot", "target": p["name"]})
    elif kind == "upload":
        t["output_bytes"] = int(night * sum(r["link_bytes_per_s"] for r in t["regions"]) / len(jobs))
    elif kind != "none":
        sys.exit(f"no such kind: {kind}")


def main(kind: str, seed: str, name: str) -> None:
    subprocess.run(
        ["tessbench", "generate", "night", seed, name, "--scale", "0.1", "--length", "0.25", "--regions", "3"],
        check=True,
        capture_output=True,
    )
    random.seed(seed)
    folder = Path(name)
    t, jobs, events = (
        json.loads((folder / "topology.json").read_text()),
        read(folder / "jobs.jsonl"),
        read(folder / "events.jsonl"),
    )
    plant(kind, t, jobs, events, json.loads((folder / "bounds.json").read_text()))
    (folder / "topology.json").write_text(json.dumps(t))
    for file, rows in (("jobs.jsonl", jobs), ("events.jsonl", sorted(events, key=lambda e: e["time_s"]))):
        (folder / file).write_text("".join(json.dumps(row) + "\n" for row in rows))


if __name__ == "__main__":
    main(*sys.argv[1:])
