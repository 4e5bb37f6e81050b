"""What the cases of the stores share, on top of operator_lib.py."""

from operator_lib import *

SMALL = ("--regions", 1, "--pilots", 1, "--caches", 1, "--slots", 4, "--lease", "6s")


def submit(user, *args):
    return user.ok("submit", "--memory", "64MiB", "--disk", "128MiB", *args).text


def done(user, task, seconds=90):
    return user.once("wait", task, "--timeout", f"{seconds}s", timeout=seconds + 40).code == 0


def writer(size, before=""):
    """A program whose output is random, and whose log has its md5."""
    return ("--output", "out", "--", "sh", "-c", f"{before} head -c {size} /dev/urandom > out; md5sum < out")


def produce(user, jobs, size, *flags):
    task = submit(user, "--count", jobs, *flags, *writer(size))
    assert done(user, task), f"task {task} did not end: {user.once('why', task).text}"
    return task


def whole(folder):
    """How many outputs in a fetched folder match the md5 in their logs."""
    return sum(
        (p.parent / "stdout").exists() and md5(p.read_bytes()) in (p.parent / "stdout").read_text()
        for p in Path(folder).glob("*/out")
    )


def fetch(g, task, user=None):
    folder = tempfile.mkdtemp(dir=g.work)
    r = show(user or g.admin, "get", task, folder, timeout=80)
    return whole(folder), r


def settle(g, seconds=60):
    ok, said = check(g, seconds)
    assert ok, f"the check does not pass: {said}"


def restart(n, *flags):
    stop(n)
    n.argv += map(str, flags)
    n.start()


def space(g):
    """Each store's used and free bytes."""
    nodes = g.admin.ok("grid", "--json").rows()[0]["nodes"]

    def number(status, *names):
        return int(next((status[k] for k in names if k in status), 0))

    return {
        n["node"]["name"]: (
            number(n.get("status") or {}, "usedBytes", "used_bytes"),
            number(n.get("status") or {}, "freeBytes", "free_bytes"),
        )
        for n in nodes
        if "store" in str(n["node"]["role"]).lower()
    }
