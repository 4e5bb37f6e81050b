"""Helpers for cases about archives: a small grid, more origins, jobs that print their input, and XRootD."""

import fcntl
import json
import os
import signal
import socket
import struct
import subprocess
import sys
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

import common

CONTROL = os.environ.get("CONTROL") == "1"
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))  # so that the grid is stopped


class Verdict(Exception):
    pass


def passed(text):
    raise Verdict(0, "PASS: " + text)


def failed(text):
    raise Verdict(3, "FAIL: " + text)


def broken(text):
    raise Verdict(2, "ERROR: " + text)


def main(case):
    try:
        case()
        code, text = 2, "ERROR: no verdict"
    except Verdict as v:
        code, text = v.args
    except BaseException:
        traceback.print_exc()
        code, text = 2, "ERROR: the script broke"
    print(" ".join(text.split()), flush=True)
    sys.exit(code)


def only_loopback():
    """Runs the script again in a network that has only loopback, since XRootD listens on every address. Needs root."""
    if not os.environ.get("ONLY_LOOPBACK"):
        os.execvpe("unshare", ["unshare", "-nu", sys.executable, *sys.argv], {**os.environ, "ONLY_LOOPBACK": "1"})
    fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH14x", b"lo", 0x41))
    socket.sethostname("localhost")


def until(test, what, patience=40):
    deadline = time.monotonic() + patience
    while not test():
        if time.monotonic() > deadline:
            broken("timed out waiting for " + what)
        time.sleep(0.2)


def write(path, data):
    path = Path(path)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(data if isinstance(data, bytes) else data.encode())


@contextmanager
def small_grid(*options, regions=1, pilots=1, lease="3s"):
    """Yields a grid. Its origin serves g.archive, and the processes in g.others end with it."""
    with common.grid(
        "--regions", regions, "--pilots", pilots, "--lease", lease, *(options or ("--cache-size", "64MB"))
    ) as g:
        origin = g.role("origin")[0]
        g.archive, g.others = Path(origin.argv[origin.argv.index("--archive") + 1]), []
        g.region = g.role("cache")[0].region
        try:
            yield g
        finally:
            for p in g.others:
                p.kill()
                p.wait()


def listening(address):
    host, port = address.split(":")
    try:
        socket.create_connection((host, int(port)), 1).close()
        return True
    except OSError:
        return False


def point(g, origin, location, *options):
    """Restarts an origin on another archive."""
    origin.kill()
    origin.argv[origin.argv.index("--archive") + 1] = str(location)
    origin.argv += map(str, options)
    origin.start()
    until(lambda: listening(origin.address), "the origin")


def free_address(host):
    with socket.socket() as s:
        s.bind((host, 0))
        return f"{host}:{s.getsockname()[1]}"


def add_origin(g, name, location, *options):
    first = g.role("origin")[0]
    token, folder, address = (
        g.work / f"{name}.token",
        first.dir.parent / name,
        free_address(first.address.split(":")[0]),
    )
    g.admin.ok("admin", "token", "issue", "origin", name, "--save", token)
    node = common.Node(
        name,
        "origin",
        "",
        0,
        address,
        folder,
        [
            "tess",
            "origin",
            "--dir",
            str(folder),
            "--join",
            f"@{token}",
            "--listen",
            address,
            "--archive",
            str(location),
            *map(str, options),
        ],
    )
    node.start()
    g.nodes.append(node)
    until(lambda: address in g.admin.ok("grid", "--json").text and listening(address), "the origin to join")
    time.sleep(1)
    return node


def files(g, dataset):
    return [row["path"] for row in g.admin.ok("dataset", "show", dataset, "--files", "--json").rows()]


def submit(g, dataset, *command, options=()):
    return g.admin.ok(
        "submit",
        "--dataset",
        dataset,
        "--files-per-job",
        1,
        "--no-hold",
        *options,
        "--",
        *(command or ("cat", "{input}")),
    ).text.split()[-1]


def finish(g, task, patience=30):
    """Returns the exit code of `tess wait` (75 if unfinished), what the committed jobs printed, and the messages."""
    waited = g.admin.once("wait", task, "--timeout", f"{patience}s")
    folder = g.work / f"out-{task}-{time.monotonic_ns()}"
    g.admin.once("get", task, folder, "--partial")
    printed = [p.read_bytes() for p in sorted(folder.rglob("stdout"))] if folder.exists() else []
    return waited.code, printed, waited.err


def xrootd(g, name, port, *lines, role=None, root=None):
    """Starts XRootD with HTTP on a port, and its cmsd if it has a role in a cluster."""
    g.work.chmod(0o755)
    home = g.work / f"xrootd-{name}"
    home.mkdir(exist_ok=True)
    subprocess.run(["chown", "nobody", home], check=True)
    config = [f"all.adminpath {home}", f"all.pidpath {home}", "xrd.network nodnr", *lines]
    if root:
        config.append(f"oss.localroot {root}")
    if role:
        config += [f"all.role {role}", "all.manager localhost:3121", "cms.delay startup 3", "cms.space min 1m 2m"]
    config += ["if exec xrootd", f"xrd.port {port}", f"xrd.protocol http:{port} libXrdHttp.so", "fi"]
    write(home / "cfg", "\n".join(config) + "\n")
    started = []
    for program in ["cmsd"] * bool(role) + ["xrootd"]:
        with (home / f"{program}.log").open("ab") as log:
            started.append(
                subprocess.Popen(
                    [program, "-I", "v4", "-n", name, "-R", "nobody", "-c", str(home / "cfg")],
                    cwd=home,
                    stdout=log,
                    stderr=log,
                )
            )
    g.others += started
    until(lambda: listening(f"127.0.0.1:{port}"), "XRootD")
    return started
