"""three.py ORDEAL DEEP: gives an ordeal the parked jobs of a deep-queue folder, long round trips and two more cuts."""

import json
import sys
from pathlib import Path
from typing import Any

ordeal, deep = map(Path, sys.argv[1:])


def lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def add(name: str, rows: list[dict[str, Any]]) -> None:
    with (ordeal / name).open("a") as file:
        file.writelines(json.dumps(row) + "\n" for row in rows)


parked = [job for job in lines(deep / "jobs.jsonl") if job["tag"] == "parked"]
read = {name for job in parked for name in job["inputs"]}
files = [f for f in lines(deep / "files.jsonl") if f["name"] in read]
add("files.jsonl", [f | {"name": "p" + f["name"], "dataset": "p" + f["dataset"]} for f in files])
add(
    "jobs.jsonl",
    [j | {"job": "p" + j["job"], "task": "p" + j["task"], "inputs": ["p" + n for n in j["inputs"]]} for j in parked],
)
cut = {"action": "partition", "kind": "region"}
add(
    "events.jsonl",
    [cut | {"time_s": 60, "target": "r0", "duration_s": 12}, cut | {"time_s": 240, "target": "r2", "duration_s": 45}],
)
bounds, topology = (json.loads((ordeal / name).read_text()) for name in ("bounds.json", "topology.json"))
for region, ms in zip(topology["regions"], (100, 30, 150, 60), strict=True):
    region["rtt_ms"] = dict.fromkeys(region["rtt_ms"], ms)
(ordeal / "topology.json").write_text(json.dumps(topology))
(ordeal / "bounds.json").write_text(json.dumps(bounds | {"must_stay_queued": len(parked)}))
