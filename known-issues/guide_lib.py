"""A grid of matchmakers that is made by hand, as docs/operating.md does."""

import shutil
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

from common import Client, Node, Record
from operator_lib import NEW, check, free_address, until


def matchmaker(g, name, address, *options):
    folder = g.dir / "nodes" / name
    argv = [NEW, "matchmaker", "--dir", str(folder), "--listen", address, *options]
    g.nodes.append(Node(name, "matchmaker", "", 0, address, folder, argv))
    g.nodes[-1].start()
    return g.nodes[-1]


@contextmanager
def guide_grid(matchmakers, host="127.0.0.1"):
    work = Path(tempfile.mkdtemp(prefix="guide-"))
    (work / "logs").mkdir()
    g = SimpleNamespace(work=work, dir=work, nodes=[])
    address = free_address(SimpleNamespace(nodes=[SimpleNamespace(address=f"{host}:0")]))
    try:
        init = ["admin", "init", "--dir", work / "nodes" / "matchmaker-0", "--address", address]
        subprocess.run([NEW, *init, "--save", work / "client.yaml"], check=True, capture_output=True)
        matchmaker(g, "matchmaker-0", address)
        g.admin = Client("admin", work / "client.yaml", Record(work / "history.jsonl"))
        names = [f"matchmaker-{i}" for i in range(1, matchmakers)]
        for name in names:
            g.admin.ok("admin", "token", "issue", "matchmaker", name, "--save", work / f"{name}.token")
        for name in names:
            matchmaker(g, name, free_address(g), "--join", f"@{work / name}.token")
        assert until(lambda: g.admin.ok("grid").text.count("matchmaker-") >= matchmakers, 20)
        assert matchmakers == 1 or check(g)[0]
        g.admin.ok("admin", "token", "issue", "admin", "admin", "--save", work / "client.yaml")
        yield g
    finally:
        for n in g.nodes:
            n.kill()
        shutil.rmtree(work, ignore_errors=True)
