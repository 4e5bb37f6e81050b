#!/usr/bin/env python3
# Right: a site that was drained and then taken out of the layout gets no more jobs, whoever leads. CONTROL=1: it stays in the layout, drained.
import time

from sites_lib import *


def case():
    with site() as s:
        pilot = s.pilot("old", "--idle-exit", 0)
        if not s.done(s.submit("--", "true"), 20):
            raise RuntimeError("the pilot ran no job")
        s.admin.ok("admin", "site", "drain", s.name)
        if not CONTROL:
            layout = s.admin.ok("admin", "layout").text
            (s.work / "grid.yaml").write_text(layout.replace(s.name, "successor") + "\n")
            print(s.admin.ok("admin", "apply", s.work / "grid.yaml").text)
        for node in s.grid.role("matchmaker"):  # one at a time, as for an upgrade
            node.signal(signal.SIGTERM), until(lambda: not node.alive(), 10), node.kill(), node.start()
            time.sleep(3)
        task = s.submit("--count", 3, "--", "true")
        if s.done(task, 15):
            raise Bug(
                f"the drained and removed site ran new jobs; `site drain` now says: {s.admin.once('admin', 'site', 'drain', s.name).err}"
            )
        return f"no job ran there; the pilot {'has left' if pilot.poll() is not None else 'is idle'}"


main(case)
