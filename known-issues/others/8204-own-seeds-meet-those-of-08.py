#!/usr/bin/env python3
"""A user runs `--entries` with {seed} on release 0.8. After the upgrade the grid's shared seeds are used up, and she takes 3 million of her own.
Right: none of them is one that she has had. CONTROL=1 leaves the shared seeds unused. Needs TESS_OLD, the tess of 0.8, and HEP_SAMPLES."""

from operator_lib import *


def case():
    with old_grid("--regions", 1, "--pilots", 1, "--slots", 4, "--caches", 1, "--lease", "5s") as g:
        os.chdir(g.work)
        u = g.user("alice")
        (g.dir / "archive/r").mkdir()
        shutil.copy(Path(os.environ["HEP_SAMPLES"]) / "uproot-HZZ.root", g.dir / "archive/r")
        u.ok("dataset", "add", "r", "r/")
        ranges = ("--dataset", "r", "--entries", "events", "--entries-per-step", 1, "--output", "o")
        merge = ("--merge", "sh -c 'cat {parts} > {output}'")
        command = ("--", "sh", "-c", ": {input} {first} {last}; echo {seed} > o")
        old = [os.environ["TESS_OLD"], "submit", "--wait", "--config", u.config, *ranges, *merge, *command]
        task = subprocess.run(list(map(str, old)), check=True, capture_output=True, text=True).stdout.strip()
        u.ok("get", task, "old")
        had = {int(word) for word in Path("old/0/o").read_text().split()}

        for n in g.nodes:
            n.kill()
        for n in g.nodes:
            upgrade(n)
        require(check(g)[0], "set-up", "the check fails")

        def take(jobs):
            many = ("--count", jobs, "--slices", 10000, "--require", "nowhere", "--output", "o", *merge)
            task = u.ok("submit", *many, "--", "echo", "{slice}", "{seed}").text
            u.ok("cancel", task)
            return task

        if not CONTROL:
            take(32400)  # stands for years of others' work
        new, again = take(300), set()
        for job in range(300):
            seeds = re.search(r"^Seeds +(.*)$", u.ok("show", f"{new}.{job}").text, re.M)[1].split()
            require(len(seeds) == 10000, "set-up", "the seeds are not all listed")
            again |= had & set(map(int, seeds))
        if again:
            raise Bug(f"task {new} has {len(again)} of the {len(had)} seeds that task {task} ran with: {sorted(again)}")
        return f"none of {len(had)} seeds came again"


main(case)
