#!/usr/bin/env python3
"""Region r0 has a dataset. The origin has an egress cap of 200 Mb/s, so r1 is told to copy it from r0. The way from r0 to r1 has fallen to 60 kB/s.
Right (C41, D9): r1 passes the lender by, and has the 48 MB from the idle origin in seconds. CONTROL=1 cuts that way altogether."""

from caches_lib import *


def main():
    with bench("--caches", 1, "--cache-size", "256MB", regions=2) as g:
        a, (lender, borrower) = g.admin, g.role("cache")
        layout = a.ok("admin", "layout").text
        sites = [s["name"] for s in a.ok("grid", "--json").rows()[0]["sites"]]
        (g.work / "grid.yaml").write_text(
            layout + f"\norigins: [{{name: {g.role('origin')[0].name}, egress: 200Mb/s}}]\n"
        )
        a.ok("admin", "apply", g.work / "grid.yaml")
        proxy = Throttle(n.address for n in g.nodes)
        (proxy.cut if CONTROL else proxy.slow).add(lender.address)
        restart(borrower, "--proxy", proxy.url)
        time.sleep(2)
        g.settle()
        dataset(g, "d", 4, 12_000_000)
        run(a, "--dataset", "d", "--site", sites[0], "--", "md5sum", "{input}")[1] == 0 or broken(
            "the first task did not end"
        )
        began = time.monotonic()
        task, code, _ = run(a, "--dataset", "d", "--site", sites[1], "--", "md5sum", "{input}", timeout="90s")
        m = metrics(g, borrower)
        text = f"after {time.monotonic() - began:.0f} s the jobs are {states(a, task)}; r1 has had {m['tess_cache_region_bytes_total'] / 1e6:.1f} MB from r0 and {m['tess_cache_origin_bytes_total'] / 1e6:.1f} MB from the origin"
        code or passed(text)
        tell(a, "why", task), tell(a, "grid", "--check")
        failed(text)


case(main)
