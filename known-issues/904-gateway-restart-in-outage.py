#!/usr/bin/env python3
# Right: pilots compute through an outage of the matchmakers, and caches need no matchmaker. A gateway that restarts in one must still
# let its pilots reach the caches, so a job of steps goes on. CONTROL=1: the gateway keeps running.
import time

from sites_lib import *


def case():
    with site("--lease", "60s") as s:
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        start = lambda: s.spawn("gateway.log", "tess", "gateway", "--join", f"@{s.token}", "--listen", address)
        gateway = start()
        (s.grid.dir / "archive/d").mkdir(parents=True)
        s.pilot("worker", "--proxy", f"http://{address}")
        s.submit("--slices", 500, "--keep-steps", "--", "sh", "-c", "echo {slice} >step; sleep 1")

        def step():
            try:
                return max(
                    [int(f.read_text()) for f in (s.work / "worker").glob("tess-work/cells/*/work/step")], default=0
                )
            except (OSError, ValueError):
                return 0

        must(lambda: step() > 1, 30, "a running job")
        for node in s.grid.role("matchmaker"):
            node.kill()
        if not CONTROL:
            gateway.kill(), gateway.wait(), start()
        before = must(step, 5, "a step")
        time.sleep(40)
        after = until(step, 3)
        if after - before < 25:
            raise Bug(f"the job made {after - before} steps of a second in 40 s")
        return f"{after - before} steps in 40 s"


main(case)
