#!/usr/bin/env python3
# Right: a job with --estimate 2h runs on the idle reclaimable pilot when no steady machine exists or can be had (P6: "or no other machine fits it").
# A factory offers steady pilots, but its batch system leaves them pending. HOW=refused: it refuses them, which passes.
# CONTROL=1: the job has --estimate 2m.
from sites_lib import *


def case():
    with site() as s:
        s.pilot("idle", "--idle-exit", 0)
        commands = {**s.batch(), "start": "echo 'sbatch: error: Invalid account' >&2; exit 1"}
        if os.environ.get("HOW") != "refused":
            commands.update(
                start=f'touch "{s.queue}/$TESS_PILOT"',
                list=f'for f in $(ls "{s.queue}"); do echo "$f pending $f"; done',
                stop=f'rm -f "{s.queue}/$TESS_PILOT"',
            )
        factory = s.factory(
            backend="commands", commands=commands, max_pilots=10, pilot={"cores": 1, "reclaimable": False}
        )
        time.sleep(5)
        if factory.poll() is not None:
            raise RuntimeError(s.log())
        began = time.monotonic()
        task = s.submit("--estimate", "2m" if CONTROL else "2h", "--", "true")
        if not s.done(task, 75):
            print(s.log()[-600:], s.admin.once("grid").text)
            raise Bug("after 25 leases it waits beside an idle pilot: " + s.admin.once("why", f"{task}.0").text)
        return f"it ran after {time.monotonic() - began:.0f} s"


main(case)
