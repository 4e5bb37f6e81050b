"""Grids with a bad machine, and tasks whose bad steps are known."""

from steps_lib import *

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@contextmanager
def machines(sites, pilots=1, bad=(), slots=1):
    """Each site is one machine. The sites in `bad` lack a mount that the program needs. Yields the grid and the program's test for that."""
    with grid("--regions", sites, "--pilots", pilots, "--slots", slots, "--lease", "6s", "--cache-size", "64MB") as g:
        soft = g.work / "software"
        soft.mkdir()
        (soft / "lib").write_text("x")
        g.work.chmod(0o755)
        g.bad = {p.name for p in g.role("pilot") if int(p.region[1:]) in bad}
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda p: relaunch(p, mount=soft), [p for p in g.role("pilot") if p.name not in g.bad]))
        time.sleep(1)
        pilots_up(g, sites * pilots)
        yield g, f"cat {soft}/lib > /dev/null || {{ sleep .3; exit 1; }}; "


MERGE = ("--output", "o", "--merge", "sh -c 'cat {parts} > {output}'")


def results(g, t, timeout="100s", most=14):
    """Waits, prints each job's attempts, and returns wait's exit code and the lines of each job's output (None if not committed)."""
    a, out = g.admin, {}
    code = a.once("wait", t, "--timeout", timeout).code
    for job in a.ok("jobs", t, "--json").rows():
        name, tried = f"{t}.{job['job']}", attempts(a, f"{t}.{job['job']}")
        out[job["job"]] = output(g, name, "o").decode().splitlines() if job["state"] == "committed" else None
        print(
            name,
            job["state"],
            job["reason"][:150],
            len(tried),
            "attempts:",
            *(
                ("BAD:" if x["pilot"] in g.bad else "") + f"{x['pilot']}={x['outcome']}({x['reason'][:14]})"
                for x in tried[-most:]
            ),
            "->",
            out[job["job"]] and " ".join(out[job["job"]])[:60],
            flush=True,
        )
    return code, out


def output(g, job, name):
    to = tempfile.mkdtemp(dir=g.work)
    task, number = job.split(".")
    g.admin.once("get", task, to, "--partial")
    return next(p for p in Path(to).glob("*/" + name) if int(p.parent.name) == int(number)).read_bytes()
