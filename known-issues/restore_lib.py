"""What the cases of restores share, on top of operator_lib.py."""

from operator_lib import *

SMALL = ("--regions", 1, "--pilots", 1, "--caches", 1, "--lease", "6s")
WHOLE = "nothing that anybody was told is lost"


def lose_matchmakers(g):
    for n in g.role("matchmaker"):
        n.kill()
        n.wipe()


def bring_back(g, backup, program=NEW):
    """Restores the first matchmaker and, if that works, starts all. Returns the exit code and the words of `restore`."""
    m = g.role("matchmaker")
    p = subprocess.run(
        [
            program,
            "admin",
            "restore",
            str(backup),
            "--dir",
            str(m[0].dir),
            "--name",
            m[0].name,
            "--address",
            m[0].address,
        ],
        capture_output=True,
        text=True,
        timeout=90,
    )
    print("restore:", p.returncode, p.stderr.split("\n")[0], flush=True)
    if p.returncode == 0:
        for n in m:
            n.start()
    return p.returncode, p.stderr


def start_drill(g, backup, *flags):
    """Restores beside the live grid, at a spare address, and runs the command that `restore` prints. None if that is refused."""
    address, folder = free_address(g), g.dir / "nodes" / "drill"
    if show(g.admin, "admin", "restore", backup, "--dir", folder, "--address", address, *flags).code != 0:
        return None
    n = Node(
        "drill",
        "drill",
        "",
        0,
        address,
        folder,
        [NEW, "matchmaker", "--dir", str(folder), "--listen", address, "--advertise", address],
    )
    g.nodes.append(n)
    n.start()
    return n


def pause(nodes, seconds):
    for n in nodes:
        n.signal(signal.SIGSTOP)
    time.sleep(seconds)
    for n in nodes:
        n.signal(signal.SIGCONT)
