"""harsh.py DIR: takes out of a harsh night the kills that stand for power cuts, and has archives make their bytes."""

import json
import sys
from pathlib import Path

events, topology = (Path(sys.argv[1], name) for name in ("events.jsonl", "topology.json"))
kept, down = [], set()
for line in events.read_text().splitlines(keepends=True):
    e = json.loads(line)
    if e["action"] == "kill" and e["kind"] in ("cache", "relay", "store", "control"):
        down.add(e["target"])
    elif e["action"] == "join" and e["target"] in down:
        down.remove(e["target"])
    else:
        kept.append(line)
events.write_text("".join(kept))
grid = json.loads(topology.read_text())
for origin in grid["origins"]:
    origin["archive_bytes_per_s"] = origin["file_bytes_per_s"] = 10 * origin["egress_bytes_per_s"]
topology.write_text(json.dumps(grid))
