"""What the cases of saving share: a local grid in a network of its own, pilots that can be reclaimed, and verdicts. Needs tess on PATH."""

import contextlib
import glob
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
TOOLS = os.environ.get("TESS_CI_TOOLS", "/opt/tess-ci")
HEP = os.environ.get("HEP_PREFIX", TOOLS + "/hep")
ENDED = ("committed", "failed", "cancelled")


class Verdict(BaseException):
    pass


def passed(text):
    raise Verdict(0, "PASS: " + text)


def failed(text):
    raise Verdict(3, "FAIL: " + text)


def broken(text):
    raise Verdict(2, "ERROR: " + text)


def case(body):
    """Runs the case, as root in a network that has only loopback, prints its verdict last, and exits."""
    if os.geteuid() == 0 and not os.environ.get("ONLY_LOOPBACK"):
        os.execvpe(
            "unshare",
            ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", sys.executable, *sys.argv],
            {**os.environ, "ONLY_LOOPBACK": "1"},
        )
    signal.signal(signal.SIGTERM, lambda *_: broken("stopped by SIGTERM"))
    try:
        body()
        broken("no verdict")
    except Verdict as v:
        code, text = v.args
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"ERROR: {error!r}"
    print(" ".join(text.split()), flush=True)
    os._exit(code)


def until(test, seconds, what=None, pause=0.25):
    deadline = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > deadline:
            return broken(f"after {seconds} s, still not: {what}") if what else None
        time.sleep(pause)
    return value


def below(pid):
    children = []
    for f in glob.glob(f"/proc/{pid}/task/*/children"):
        with contextlib.suppress(OSError):
            children += [int(c) for c in open(f).read().split()]
    return children + [d for c in children for d in below(c)]


class Pilot:
    def __init__(self, grid, name, argv):
        self.name, self.log = name, grid.work / f"{name}.log"
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(
                argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def reclaim(self, wait=True):
        """Gives notice, and returns how long the pilot took to leave."""
        began = time.monotonic()
        self.child.terminate()
        if wait:
            self.child.wait()
        return time.monotonic() - began

    def kill(self):
        self.child.kill()
        self.child.wait()


class Grid:
    def __init__(self, *options, lease="5s", regions=1):
        self.work = Path(tempfile.mkdtemp(prefix="s"))
        self.work.chmod(0o755)
        self.dir, self.here, self.pilots, self.tokens, self.restarted = (
            self.work / "grid",
            self.work / "here",
            [],
            {},
            [],
        )
        self.here.mkdir()
        self.env = {**os.environ, "TESS_CONFIG": str(self.dir / "client.yaml")}
        self.options = ["--regions", regions, "--pilots", 0, "--lease", lease, *options]
        self.nodes = []

    def __enter__(self):
        try:
            self.ok("up", "--dir", self.dir, "--detach", *self.options)
            self.nodes = json.loads((self.dir / "processes.json").read_text())
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for p in self.pilots:
            p.kill()
        for n in self.nodes:
            self.signal(n, signal.SIGKILL)
        for child in self.restarted:
            child.wait()
        time.sleep(0.5)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.work, ignore_errors=True)

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def signal(self, node, number):
        try:  # the folder in its command line tells it from a stranger with a reused id
            if node["dir"].encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes():
                os.kill(node["pid"], number)
        except OSError:
            pass

    def start(self, node):
        with (self.dir / "logs" / f"{node['name']}.log").open("ab") as log:
            self.restarted.append(
                subprocess.Popen(node["argv"], stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
            )
        node["pid"] = self.restarted[-1].pid

    def tess(self, *args, timeout=300):
        return subprocess.run(
            ["tess", *map(str, args)],
            cwd=self.here,
            env=self.env,
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
        )

    def ok(self, *args):
        for _ in range(5):
            if (r := self.tess(*args)).returncode != 75:
                break
        if r.returncode:
            broken(f"tess {' '.join(map(str, args))[:200]} exited {r.returncode}: {r.stderr[-600:]}")
        return r.stdout.strip()

    def write(self, name, text):
        (self.here / name).parent.mkdir(parents=True, exist_ok=True)
        (self.here / name).write_text(text)
        return name

    def pilot(self, *options, site="r0-s0", slots=1, before=()):
        """Starts a pilot with a folder of its own. before is a command that runs it."""
        if site not in self.tokens:
            self.ok("admin", "token", "issue", "site", site, "--save", self.work / f"{site}.token")
            self.tokens[site] = self.work / f"{site}.token"
        folder = Path(tempfile.mkdtemp(prefix="p", dir=self.work))
        folder.chmod(0o755)
        name = f"m{len(self.pilots)}{folder.name[-3:].replace('_', 'x')}"
        argv = [
            *before,
            "tess",
            "pilot",
            "--dir",
            folder,
            "--join",
            f"@{self.tokens[site]}",
            "--name",
            name,
            "--slots",
            slots,
            "--idle-exit",
            "0",
            *options,
        ]
        p = Pilot(self, name, list(map(str, argv)))
        p.folder = folder
        self.pilots.append(p)
        return p

    def job(self, task, job=0):
        return json.loads(self.ok("jobs", task, "--json").splitlines()[job])

    def ended(self, task):
        return all(json.loads(line)["state"] in ENDED for line in self.ok("jobs", task, "--json").splitlines())

    def attempts(self, task, job=0):
        return json.loads(self.ok("show", f"{task}.{job}", "--json"))["jobs"][0].get("attempts") or []

    def printed(self, task, job=0):
        return self.tess("logs", f"{task}.{job}", "--stdout").stdout

    def get(self, task):
        """Returns the task's files by name, and its manifest."""
        folder = Path(tempfile.mkdtemp(dir=self.work)) / "got"
        self.tess("get", task, folder)
        files = {str(p.relative_to(folder)): p.read_bytes() for p in folder.rglob("*") if p.is_file()}
        shutil.rmtree(folder.parent)
        return files, json.loads(files.pop("manifest.json", "{}"))


def another_class(grid):
    """A command that runs a pilot as on a machine with more processors, and so of another class. Needs root."""
    (grid.work / "possible").write_text("0-255\n") if not (grid.work / "possible").exists() else None
    return [
        "unshare",
        "-m",
        "sh",
        "-c",
        f'mount --bind {grid.work}/possible /sys/devices/system/cpu/possible && exec "$@"',
        "-",
    ]


class Desk:
    """Hears the ticks of TICKER, and takes connections that it keeps open, as a database does."""

    def __init__(self):
        self.ticks, self.ear, self.database = (
            [],
            socket.socket(type=socket.SOCK_DGRAM),
            socket.create_server(("127.0.0.1", 0)),
        )
        self.ear.bind(("127.0.0.1", 0))
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        while True:
            self.ticks.append(int(self.ear.recv(99)))

    def command(self, seconds, connects_at=-1):
        """A program that does a quarter of a second's work for each tick, and may connect to the database after so many seconds."""
        return [
            "python3",
            "-c",
            TICKER,
            self.ear.getsockname()[1],
            seconds * 4,
            connects_at * 4,
            self.database.getsockname()[1],
        ]

    def reached(self):
        return max(self.ticks, default=0) / 4

    def redone(self):
        """The seconds of work that the worst step back has cost."""
        return max([(a - b + 1) / 4 for a, b in zip(self.ticks, self.ticks[1:], strict=False) if b <= a], default=0)


TICKER = """
import socket, sys, time
ear, ticks, connects_at, port = map(int, sys.argv[1:])
for i in range(ticks):
    time.sleep(0.25)
    with socket.socket(type=socket.SOCK_DGRAM) as s: s.sendto(b"%d" % i, ("127.0.0.1", ear))
    if i == connects_at: database = socket.create_connection(("127.0.0.1", port))
print("done")
"""


def on_host(name):
    """A command that runs a pilot under another host's name, since a job is raced only on another host. Needs root."""
    return ["unshare", "-u", "sh", "-c", f'echo {name} > /proc/sys/kernel/hostname && exec "$@"', "-"]


def proxy(grid, slow):
    """A CONNECT proxy to the grid's own servers, which if slow sends 5 MB/s."""
    listener, link = socket.create_server(("127.0.0.1", 0)), threading.Lock()

    def carry(near):
        try:
            head = b""
            while not head.endswith(b"\r\n\r\n"):
                head += near.recv(1) or b"\r\n\r\n"
            address = head.split()[1].decode()
            if address not in [n["address"] for n in grid.nodes]:
                return
            with socket.create_connection(tuple(address.split(":"))) as far:
                near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                while True:
                    for s in select.select([near, far], [], [])[0]:
                        if not (data := s.recv(1 << 16)):
                            return
                        if s is near and len(data) > 8000 and slow:
                            with link:
                                time.sleep(len(data) / 5e6)
                        (far if s is near else near).sendall(data)
        except (OSError, IndexError):
            pass
        finally:
            near.close()

    def accept():
        while True:
            threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"
