"""What the cases about cut-off regions share. Needs known_lib.py and common.py beside it."""

from known_lib import *


def metric(g, node, name):
    """One figure of a server's /metrics, or None if it does not answer."""
    try:
        c = g.admin.connect(node.address, 2, node.role)
        c.request("GET", "/metrics")
        text = c.getresponse().read().decode()
        c.close()
        return sum(float(v) for v in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.M))
    except (OSError, http.client.HTTPException):
        return None


def of(g, role, region="r0"):
    return [n for n in g.role(role) if n.region == region]


def stocked(g, least, region="r0"):
    until(
        lambda: all((metric(g, r, "tess_relay_stock_jobs") or 0) >= least for r in of(g, "relay", region)),
        40,
        f"{least} jobs are in stock",
    )
    time.sleep(2)  # the relays write them down, and read the sent files


class Link:
    """Sends a region's calls through a proxy, with the documented --proxy, so that it can be cut off from all other servers."""

    def __init__(self, g, region="r0"):
        self.proxy = Proxy(n.address for n in g.nodes if n.address)
        self.outside = {n.address for n in g.nodes if n.address and n.region != region}
        self.inside = {n.address for n in g.nodes if n.address and n.region == region}
        for n in g.nodes:
            if n.region == region:
                restart(n, "--proxy", self.proxy.url)
        time.sleep(1)
        g.settle()

    def cut(self):
        self.proxy.cut |= self.outside

    def mend(self):
        self.proxy.cut.clear()


def history(client, task, job):
    return [
        (
            a["id"]["attempt"],
            a["pilot"],
            a["outcome"],
            round((a.get("usage") or {}).get("saved_s", 0), 1),
            a["reason"][:90],
        )
        for a in attempts(client, task, job)
    ]


def starts(desk, job):
    """Each attempt of a job, in order, with the ticks at which its program started. All but the first follow a save."""
    found = {}
    for j, attempt, tick in desk.said("start"):
        if int(j) == job:
            found.setdefault(int(attempt), []).append(int(tick))
    return list(found.items())


def block(g, desk, slots):
    """Fills so many slots with jobs that end at desk.open("free"), so that later jobs wait and are stocked."""
    for _ in range(slots):
        g.admin.ok("submit", "--", "sh", "-c", f"{desk.curl}/wait/free")
    until(lambda: desk.waiting("free") >= slots, 30, "the slots are busy")


def dataset(g, name, files, size=1000):
    (g.dir / "archive" / name).mkdir(parents=True)
    for i in range(files):
        (g.dir / "archive" / name / f"f{i:03}").write_bytes(os.urandom(size))
    g.admin.ok("dataset", "add", name, name)


def outputs(g, task, name="out"):
    folder = Path(tempfile.mkdtemp(dir=g.work)) / "o"
    g.admin.ok("get", task, folder)
    return [f.read_text().strip() for f in sorted(folder.glob(f"*/{name}"))]
