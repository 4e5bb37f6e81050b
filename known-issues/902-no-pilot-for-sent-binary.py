#!/usr/bin/env python3
# Right: a factory with the guide's settings (pilot.program is named, as it always is on EC2) starts a pilot for a job that
# sends a compiled program, or else the factory refuses its file for lack of an arch= tag. CONTROL=1: the job sends a script.
import shutil

from sites_lib import *


def case():
    with site() as s:
        program = s.work / "analyse"
        if CONTROL:
            program.write_text("#!/bin/sh\n"), program.chmod(0o755)
        else:
            shutil.copy("/usr/bin/true", program)
        factory = s.factory(
            backend="commands",
            commands=s.batch(),
            max_pilots=100,
            pilot={"cores": 8, "memory": "16GB", "time": "8h", "program": TESS},
        )
        task = s.submit("--send", program, "--", "./analyse")
        if s.done(task, 30):
            return "the job ran"
        if factory.poll() is not None and "arch" in s.log():
            return "the factory asks for the workers' kind of processor"
        raise Bug(f"{len(s.started())} pilots in 30 cycles, and the job waits: {s.admin.once('why', task).text}")


main(case)
