"""wire.py NIGHT MACHINES PLAN HOST ZERO OUT [MTU]: run it as root, whenever `tessbench share` is started.

It makes the night's partitions of regions on the clock. The hosts on the other side are routed into the loopback
device, where packets vanish. With MTU, packets to other regions are held to that size. After a power cut it writes a
history that tells the checker when that was. A host is in the region whose name its first place begins with.
A host that has only a cache is held to that cache's rate, by a queue that drops nothing, like a network card.
"""

import json
import math
import re
import socket
import subprocess
import sys
import time
from pathlib import Path

night, machines, plan, host, start, out, *mtu = sys.argv[1:]
zero, alive = float(start), Path(out, "alive")
topology = json.loads(Path(night, "topology.json").read_text())
events = [json.loads(line) for line in Path(night, "events.jsonl").read_text().splitlines()]
cuts = [e for e in events if (e["action"], e["kind"]) == ("partition", "region")]
names = {r["name"] for r in topology["regions"]}
regions, places = {}, {}
for name, place, *more in map(str.split, Path(machines).read_text().splitlines()):
    places[name] = [place, *more]
    regions[name] = place.split("-")[0] if place.split("-")[0] in names else "central"
far = {socket.gethostbyname(name): region for name, region in regions.items() if region != regions[host]}
caches = [c for r in topology["regions"] for c in r["cache_nodes"] if [c["name"]] == places[host]]
slowdowns = [e for e in events if e["action"] == "throttle" and [e["target"]] == places[host]]


def way_to(address: str) -> str:
    """Return the gateway and device by which this machine reached an address before any cut."""
    answer = subprocess.check_output(["ip", "route", "get", address], text=True)
    return " ".join(re.findall(r"(?:via|dev) \S+", answer))


def tell_of_power_cut() -> None:
    placed = json.loads(Path(plan, "plan.json").read_text())["machines"]
    kinds = {"matchmaker": "control", "origin": "origin", "store": "store", "relay": "relay"}
    with Path(out, f"history-power-{host}-{time.time():.0f}.jsonl").open("w") as history:
        for action, at in ("kill", alive.stat().st_mtime - zero), ("join", time.time() - zero):
            for node in (node for node in placed if placed[node] == host):
                kind = next((kinds[word] for word in kinds if word in node), "cache")
                fault = {"time_s": at, "action": action, "kind": kind, "target": node, "nodes": [node]}
                print(json.dumps({"t": at, "fault": fault}), file=history)


if alive.exists():
    tell_of_power_cut()
else:
    subprocess.run(["ip", "route", "flush", "protocol", "99"], check=True)
    Path(out, "ways.json").write_text(json.dumps({address: way_to(address) for address in far}))
ways, was, held_to = json.loads(Path(out, "ways.json").read_text()), None, 0
while True:
    now = time.time() - zero
    off = {e["target"] for e in cuts if e["time_s"] <= now < e["time_s"] + e["duration_s"]}
    size = f" mtu {mtu[0]}" if mtu and now > -20 else ""
    routes = {a: "dev lo" if off & {region, regions[host]} else ways[a] + size for a, region in far.items()}
    if routes != was:
        batch = "".join(f"route replace {a}/32 protocol 99 {way}\n" for a, way in routes.items())
        subprocess.run(["ip", "-batch", "-"], input=batch, text=True, check=True)
        print(f"{time.time() - zero:.2f} cut off: {sorted(off)}", flush=True)
        was = routes
    rate = caches[0].get("serve_bytes_per_s", 0) if caches and now > -20 else 0
    rate *= math.prod(e["factor"] for e in slowdowns if e["time_s"] <= now < e["time_s"] + e["duration_s"])
    if rate != held_to:
        device = next(iter(ways.values())).split()[-1]
        queue = f"qdisc replace dev {device} root handle 1: tbf rate {8 * rate:.0f}bit burst 200k limit 200m"
        subprocess.run(["tc", *queue.split()], check=True)
        print(f"{time.time() - zero:.2f} held to {rate:.0f} B/s", flush=True)
        held_to = rate
    alive.touch()
    time.sleep(0.05)
