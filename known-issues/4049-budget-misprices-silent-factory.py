#!/usr/bin/env python3
"""Two sites share a budget of 20 an hour. The first's factory starts two pilots at 10 each, and is stopped, while they work on.
The second's pilots cost 1. Right: it starts none. CONTROL=1 leaves the first factory running."""

from known_lib import *


def factory(g, site, price):
    folder = g.dir / "nodes" / f"{site}-factory"
    folder.mkdir()
    (folder / "site.yaml").write_text(
        f'join: "@{g.dir}/join/{site}.site"\nbackend: local\nmax_pilots: 4\ncycle: 1s\n'
        f"budget: {{limit: 1000, pilot_hour: {price}}}\n"
        f"pilot: {{cores: 1, time: 1h, idle: 5s, notice: 2s, disk: 2GB, scratch: {g.work}/scratch}}\n"
    )
    g.nodes.append(
        Node(folder.name, "factory", "", 0, "", folder, ["tess", "factory", "--config", f"{folder}/site.yaml"])
    )
    g.nodes[-1].start()
    return g.nodes[-1]


def pilots(node):
    """The processes that a local factory has started, and that still run."""
    found = (Node("", "pilot", "", int(p.read_text()), "", node.dir, []) for p in node.dir.rglob("*.pid"))
    return [p for p in found if p.alive()]


def main():
    with small(regions=2, pilots=0) as g:
        a = g.admin
        budget = "budgets: [{name: cloud, sites: [r0-s0, r1-s0], per_hour: 20}]"
        (g.work / "grid.yaml").write_text(f"{a.ok('admin', 'layout').text}\n{budget}\n")
        a.ok("admin", "apply", g.work / "grid.yaml")
        try:
            dear = factory(g, "r0-s0", 10)
            task = a.ok("submit", "--count", 40, "--estimate", "4m", "--", "sleep", 240).text
            until(lambda: sum(j["state"] == "running" for j in jobs(a, task)) == 2, 60, "two jobs run")
            cheap = factory(g, "r1-s0", 1)
            if not CONTROL:
                dear.kill()
            if not until(lambda: pilots(cheap), 50):  # a silent factory's stake lasts ten leases
                passed("no further pilot was started")
            time.sleep(4)
            cost = 10 * len(pilots(dear)) + len(pilots(cheap))
            failed(f"pilots cost {cost} an hour, under a budget of 20") if cost > 20 else broken(
                "the first pilots ended"
            )
        finally:
            for n in g.role("factory"):
                n.kill()
                for p in pilots(n):
                    p.kill()


case(main)
