"""What the scale cases share: a local grid of real processes, users, a quick HTTP client, and verdicts. Needs tess on PATH."""

import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
BEGAN = time.monotonic()


class Verdict(BaseException):
    pass


def passed(text):
    raise Verdict(0, "PASS: " + text)


def failed(text):
    raise Verdict(3, "FAIL: " + text)


def broken(text):
    raise Verdict(2, "ERROR: " + text)


def say(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, flush=True)


def case(body):
    signal.signal(signal.SIGTERM, lambda *_: broken("stopped by SIGTERM"))
    try:
        body()
        broken("no verdict")
    except Verdict as v:
        code, text = v.args
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"ERROR: {error!r} {getattr(error, 'stderr', '') or ''}"
    print(" ".join(text.split()), flush=True)
    os._exit(code)


def until(test, seconds, what=None, pause=0.2):
    """Returns test's first true value. Past the time: None, or a broken harness if `what` is given."""
    deadline = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > deadline:
            return broken(f"after {seconds} s, still not: {what}") if what else None
        time.sleep(pause)
    return value


class Client:
    def __init__(self, config):
        self.config, text = config, config.read_text()
        self.matchmakers = re.findall(r"^\s+- (\S+:\d+)$", text, re.M)
        self.token = re.findall(r"^token: (\S+)$", text, re.M)[0]
        pem = re.findall(r"-----BEGIN CERT.*?END CERTIFICATE-----", text, re.S)[0]
        self.tls = ssl.create_default_context(cadata=re.sub(r"^ +", "", pem, flags=re.M))
        self.local = threading.local()

    def run(self, *args, timeout=300, stdin=""):
        """One command. Returns its exit code, stdout and stderr."""
        try:
            p = subprocess.run(
                ["tess", *map(str, args)],
                input=stdin,
                capture_output=True,
                text=True,
                timeout=timeout,
                env={**os.environ, "TESS_CONFIG": str(self.config)},
            )
            return p.returncode, p.stdout.strip(), p.stderr.strip()
        except subprocess.TimeoutExpired:
            return -1, "", f"no end in {timeout} s"

    def ok(self, *args, **kw):
        for _ in range(8):
            code, out, err = self.run(*args, **kw)
            if code != 75:
                break
        code == 0 or broken(f"tess {' '.join(map(str, args))[:200]} exited {code}: {err[-500:]}")
        return out

    def show(self, *args, **kw):
        began = time.monotonic()
        code, out, err = self.run(*args, **kw)
        say(
            f"$ tess {' '.join(map(str, args))[:150]}: exit {code} in {time.monotonic() - began:.1f} s\n{out[:1200]}\n{err[-500:]}".strip()
        )
        return code

    def connect(self, at, timeout):
        host, port = self.matchmakers[at % len(self.matchmakers)].split(":")
        c = http.client.HTTPConnection("matchmaker.tess")
        c.sock = self.tls.wrap_socket(
            socket.create_connection((host, int(port)), timeout), server_hostname="matchmaker.tess"
        )
        c.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return c

    def post(self, method, body, timeout=120):
        """One request, on this thread's connection. Status 0 is no answer."""
        at = getattr(self.local, "at", 0)
        try:
            c = self.local.c = getattr(self.local, "c", None) or self.connect(at, timeout)
            c.request(
                "POST",
                f"/tess.v1.{method}",
                json.dumps(body).encode(),
                {"Content-Type": "application/json", "Authorization": f"Bearer {self.token}"},
            )
            r = c.getresponse()
            return r.status, json.loads(r.read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            self.local.c, self.local.at = None, at + 1
            return 0, {"message": repr(error)}

    def api(self, method, body, patience=240):
        deadline = time.monotonic() + patience
        while (reply := self.post(method, body))[0] in (0, 429, 503, 504) and time.monotonic() < deadline:
            time.sleep(0.1)
        reply[0] == 200 or broken(f"{method}: {reply}")
        return reply[1]

    def status(self, task):
        return self.api("Tasks/Status", {"task": task})

    def submit_many(self, specs, threads=14):
        stem = os.urandom(6).hex()
        with ThreadPoolExecutor(threads) as pool:
            return list(
                pool.map(
                    lambda p: int(self.api("Tasks/Submit", {"key": f"{stem}-{p[0]}", "spec": p[1]})["task"]),
                    enumerate(specs),
                )
            )

    def probe(self, limit, *more):
        """Seconds from the submission of a trivial task to its end, or None past the limit."""
        began = time.monotonic()
        code, task, _ = self.run("submit", *more, "--", "true", timeout=limit)
        left = limit - (time.monotonic() - began)
        if code == 0 and left > 0 and self.run("wait", task, "--timeout", f"{left:.0f}s", timeout=left + 5)[0] == 0:
            return time.monotonic() - began


class Node:
    def __init__(self, p, logs):
        self.name, self.role, self.pid, self.dir, self.argv, self.address = (
            p["name"],
            p["role"],
            p["pid"],
            p["dir"],
            p["argv"],
            p.get("address"),
        )
        self.log, self.child = logs / f"{self.name}.log", None

    def alive(self):
        if self.child:
            return self.child.poll() is None
        try:  # the folder in its command line tells it from a stranger with a reused id
            return self.dir.encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes()
        except OSError:
            return False

    def signal(self, number):
        if self.alive():
            os.kill(self.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        until(lambda: not self.alive(), 30, pause=0.02)

    def start(self):
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(
                self.argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self.pid = self.child.pid

    def mib(self, key="VmHWM"):
        return (
            int(re.search(key + r":\s+(\d+)", Path(f"/proc/{self.pid}/status").read_text())[1]) >> 10
            if self.alive()
            else 0
        )

    def cpu(self):
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / 100


class Grid:
    def __init__(self, work, options):
        self.work, self.dir, self.nodes = work, work / "grid", []
        subprocess.run(
            ["tess", "up", "--dir", str(self.dir), "--detach", *map(str, options)], check=True, capture_output=True
        )
        self.nodes = [Node(p, self.dir / "logs") for p in json.loads((self.dir / "processes.json").read_text())]
        self.admin = Client(self.dir / "client.yaml")

    def role(self, role):
        return [n for n in self.nodes if n.role == role]

    def user(self, name):
        self.admin.ok("admin", "token", "issue", "user", name, "--group", name, "--save", self.work / f"{name}.yaml")
        return Client(self.work / f"{name}.yaml")

    def leader(self):
        line = next(l for l in self.admin.ok("admin", "quorum").splitlines() if "leader" in l or "leads" in l)
        return next(m for m in self.role("matchmaker") if m.name in line.split() or m.address in line)

    def memory(self, key="VmHWM"):
        return {role: max(n.mib(key) for n in self.role(role)) for role in ("matchmaker", "relay", "cache", "store")}

    def apply(self, **settings):
        text = self.admin.ok("admin", "layout")
        for k, v in settings.items():
            text = re.sub(rf"^  {k}: .*\n?", "", text, flags=re.M).rstrip("\n") + f"\n  {k}: {v}"
        (self.work / "grid.yaml").write_text(text + "\n")
        self.admin.ok("admin", "apply", self.work / "grid.yaml")

    def add(self, role, name, *args):
        folder = str(self.dir / "nodes" / name)
        node = Node(
            {"name": name, "role": role, "pid": 0, "dir": folder, "argv": ["tess", role, *map(str, args)]},
            self.dir / "logs",
        )
        self.nodes.append(node)
        node.start()
        return node


@contextmanager
def grid(*more, regions=1, pilots=1, slots=4, lease="60s"):
    work, g = Path(tempfile.mkdtemp(prefix="scale-")), None
    work.chmod(0o755)
    try:
        g = Grid(work, ("--regions", regions, "--pilots", pilots, "--slots", slots, "--lease", lease, *more))
        yield g
    finally:
        for node in g.nodes if g else []:
            node.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(work, ignore_errors=True)


def end_pilots(folder):
    """Ends the pilots that a local factory has started. They are known by its folder, in their command lines or working folders."""

    def mine():
        for p in Path("/proc").glob("[0-9]*"):
            try:
                words = (p / "cmdline").read_bytes()
                if b"\0pilot\0" in words and (
                    str(folder).encode() in words or os.readlink(p / "cwd").startswith(str(folder))
                ):
                    yield int(p.name)
            except OSError:
                pass

    for number in (signal.SIGTERM, signal.SIGKILL):
        for pid in mine():
            os.kill(pid, number)
        if until(lambda: not list(mine()), 15):
            break


class Crowd:
    """Many simulated pilots of one site, which speak the real protocol. It is built from testdata/crowd.go in the checkout, unless CROWD names a build."""

    def __init__(self, g, site, *options):
        token = g.work / f"{site}-{os.urandom(3).hex()}.token"
        g.admin.ok("admin", "token", "issue", "site", site, "--save", token)
        program = os.environ.get("CROWD") or str(g.work / "crowd")
        if not os.path.exists(program):
            source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "testdata/crowd.go")
            (g.work / "overlay.json").write_text(json.dumps({"Replace": {"internal/bench/crowd/main.go": source}}))
            subprocess.run(
                ["go", "build", "-overlay", g.work / "overlay.json", "-o", program, "./internal/bench/crowd"],
                check=True,
                cwd=os.environ.get("TESS_SRC"),
            )
        self.child = subprocess.Popen(
            [program, "-join", f"@{token}", *map(str, options)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.totals = {}
        node = Node({"name": "crowd", "role": "crowd", "pid": self.child.pid, "dir": str(token), "argv": []}, g.work)
        node.child = self.child
        g.nodes.append(node)
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.child.stdout:
            self.totals = {k: int(v) for k, v in json.loads(line).items()}

    def tell(self, verb, n):
        print(verb, n, file=self.child.stdin, flush=True)

    def __getitem__(self, name):
        return self.totals.get(name, 0)


class Bystander:
    """Another user, who runs one trivial job after another on a real pilot that no other job fits, and notes how long each took."""

    def __init__(self, g, site="r0-s0"):
        self.user, self.times, self.since, self.stopped = g.user("bystander"), [], None, False
        g.admin.ok("admin", "token", "issue", "site", site, "--save", g.work / "bystander.token")
        g.add(
            "pilot",
            "bystander",
            "--dir",
            g.dir / "nodes" / "bystander",
            "--join",
            f"@{g.work}/bystander.token",
            "--name",
            "bystander",
            "--slots",
            2,
            "--memory",
            "200MB",
            "--tag",
            "bystander",
        )
        threading.Thread(target=self.loop, daemon=True).start()
        until(lambda: len(self.times) > 2, 60, "the bystander's jobs run")
        self.worst()

    def loop(self):
        spec = {
            "count": 1,
            "program": {"command": ["true"]},
            "needs": {"tags": ["bystander"], "resources": {"memory_bytes": 50 << 20}},
        }
        while not self.stopped:
            self.since = time.monotonic()
            task = self.user.api("Tasks/Submit", {"key": os.urandom(8).hex(), "spec": spec}, 3600)["task"]
            while self.user.api("Tasks/Status", {"task": task, "wait_s": 20}, 3600)["state"] in ("queued", "running"):
                pass
            self.times.append(time.monotonic() - self.since)
            self.since = None
            time.sleep(0.2)

    def worst(self):
        """The longest since the last call, counting one that has yet to end."""
        times, self.times, since = self.times, [], self.since
        return round(max([*times, time.monotonic() - since if since else 0]), 2)
