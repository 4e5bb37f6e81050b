#!/usr/bin/env python3
# Right: a job that holds six times its --memory for 4 s is killed (U22), whatever it has done to its sandbox.
# The trigger: under a pilot that is not root, it first lowers tess-sandbox's limit on open files. With CONTROL=1 it does not.
from guards_lib import *

HOLD = "perl -e '$x = q(x); $x x= 300e6; sleep 4'"


def case(g):
    alice, pilot = user(g, "alice", "a"), g.role("pilot")[0]
    if os.geteuid() == 0:
        pilot.signal(2)
        until(lambda: not pilot.alive(), 10)
        pilot.kill()
        subprocess.run(
            [
                "chmod",
                "a+rX",
                g.work,
                g.dir,
                g.dir / "bin",
                g.dir / "nodes",
                g.dir / "join",
                *(g.dir / "join").iterdir(),
            ],
            check=True,
        )
        subprocess.run(["chown", "-R", "65533:65533", pilot.dir], check=True)
        pilot.argv = ["setpriv", "--reuid=65533", "--regid=65533", "--clear-groups", *pilot.argv]
        pilot.start()
    blind = "" if CONTROL else "prlimit --pid 1 --nofile=0:0; "
    task = alice.ok("submit", "--memory", "50MB", "--", "sh", "-c", blind + HOLD).text
    first = until(
        lambda: [
            a
            for a in alice.api("Tasks/Jobs", {"task": task})[1]["jobs"][0]["attempts"]
            if a["outcome"] != "OUTCOME_UNSPECIFIED"
        ],
        40,
    )[0]
    if first["outcome"] == "OUTCOME_SUCCEEDED":
        raise Bug(f"the job committed with --memory 50MB and a peak of {first['usage']['peak_memory_bytes']} bytes")
    return first["outcome"]


main(case, "--regions", 1, "--pilots", 1, "--lease", "6s")
