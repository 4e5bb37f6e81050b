"""long.py ORDEAL: after three.py, gives an ordeal the real lease, notice and save interval, and one long cut.

The region that joined is cut off for six leases, and the leader is killed meanwhile. Both of its relays
are restarted as the cut ends. Pilots that are paused or cut off stay so for two and a half leases.
"""

import json
import sys
from pathlib import Path

events, topology = (Path(sys.argv[1], name) for name in ("events.jsonl", "topology.json"))
grid = json.loads(topology.read_text())
topology.write_text(json.dumps(grid | {"checkpoint_interval_s": 300, "notice_s": 30}))
kept = [
    e for e in map(json.loads, events.read_text().splitlines()) if (e["action"], e["kind"]) != ("partition", "region")
]
for e in kept:
    if e["kind"] == "pilot" and "duration_s" in e:
        e["duration_s"] = 150
end = next(e["time_s"] for e in kept if (e["action"], e["kind"]) == ("kill", "control")) + 180
kept.append({"time_s": end - 360, "action": "partition", "kind": "region", "target": "r0", "duration_s": 360})
for relay in "r0-relay-0", "r0-relay-1":
    kept.append({"time_s": end - 3, "action": "kill", "kind": "relay", "target": relay})
    kept.append({"time_s": end + 3, "action": "join", "kind": "relay", "target": relay})
events.write_text("".join(json.dumps(e) + "\n" for e in sorted(kept, key=lambda e: e["time_s"])))
