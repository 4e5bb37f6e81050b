#!/usr/bin/env python3
"""A factory with `nodes: 1-4` and `max_pilots: 4` has four pilots. Its first Slurm job asked for up to four nodes, and got two.
Slurm suspends the first for a few seconds, as gang scheduling, PreemptMode=SUSPEND or an admin does.
Right: the site never has more than 4 pilots, so the factory cancels nothing (S13, S17). CONTROL=1 suspends nothing. Needs root, Slurm and $TESS_SRC."""

from sites_lib import *


def case():
    os.environ["PEER_NODES"] = "4"
    with site("--lease", "30s") as s, Slurm(s) as slurm:
        running = lambda: sorted(line for line in slurm.queue("%i %T %D %j") if "RUNNING" in line and "upto" in line)
        other = slurm.run("sbatch", "--parsable", "-N2", "--exclusive", "-o", "/dev/null", "--wrap", "sleep 300")
        must(lambda: slurm.queue("%T") == ["RUNNING"], 20, "another user's job runs")
        slurm.factory(
            max_pilots=4,
            pilot={"cores": 1, "memory": "4GB", "time": "1h", "scratch": str(slurm.home)},
            slurm={"nodes": "1-4"},
        )
        task = s.submit("--count", 8, "--", "sleep", "200")
        first = must(running, 40, "the first job runs")[0]
        must(lambda: s.states(task).count("running") == 2, 40, "two pilots work")
        slurm.run("scancel", other)
        must(lambda: s.states(task).count("running") == 4, 60, "four pilots work")
        before = running()
        print(before)
        if not CONTROL:
            slurm.run("scontrol", "suspend", first.split()[0])
        time.sleep(5)
        slurm.run("scontrol", "resume", first.split()[0])
        time.sleep(3)
        print(slurm.run("squeue", "-h", "--states=all", "--format=%i %T %D %j"), s.log()[-600:], sep="\n")
        if lost := set(before) - set(running()):
            raise Bug(f"the factory cancelled {sorted(lost)}, whose pilots were working within the limit")
        return "no job was cancelled"


main(case)
