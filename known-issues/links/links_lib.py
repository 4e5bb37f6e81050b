"""What these cases share: a local grid in a network of its own, and an HTTP archive that counts what it sends. Needs root and tess on PATH."""

from __future__ import annotations

import hashlib
import http.server
import json
import os
import random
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
import zlib
from collections import Counter
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
BLOCK, MB = 16 << 10, 1 << 20
START = time.monotonic()


def setting(name, default):
    return type(default)(os.environ.get(name, default))


def say(*words):
    print(f"{time.monotonic() - START:6.1f}", *words, flush=True)


def until(test, seconds, what=None, pause=0.3):
    """Returns test's first true value. Past the time: None, or an error if `what` is given."""
    deadline = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > deadline:
            if what:
                raise TimeoutError(f"after {seconds} s, still not: {what}")
            return None
        time.sleep(pause)
    return value


def case(body):
    """Runs body in network and mount namespaces of its own. It returns what is wrong, or nothing."""
    if not os.environ.get("LINKS_ISOLATED"):
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "LINKS_ISOLATED": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    try:
        assert not any(name.startswith(("eth", "en")) for _, name in socket.if_nameindex())
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        wrong = body()
    except BaseException:
        traceback.print_exc(file=sys.stdout)
        print("BROKE", flush=True)
        os._exit(2)
    print(f"BUG: {wrong}" if wrong else "OK", flush=True)
    os._exit(3 if wrong else 0)


class Archive(http.server.ThreadingHTTPServer):
    """Plain HTTP. Each file is a megabyte of its own, repeated with a counter. before(name, offset, first) is called for each piece, and may wait."""

    daemon_threads, request_queue_size, piece = True, 1024, 256 << 10

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.sizes, self.sums, self.sent, self.asked = {}, {}, Counter(), []
        self.noise = random.Random(1).randbytes(2 * MB)
        self.before = lambda name, offset, first: None
        self.url = f"http://127.0.0.1:{self.server_port}/"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def pieces(self, name, at, end):
        while at < end:
            n, within = divmod(at, 256 << 10)
            mark = hashlib.md5(f"{name} {n}".encode()).digest()
            piece = (mark + self.noise[int.from_bytes(mark[:2], "big") * 16 :][: (256 << 10) - 16])[
                within : within + min(end - at, self.piece)
            ]
            yield at, piece
            at += len(piece)

    def make(self, prefix, count, size):
        names = [f"{prefix}/f{i:05}" for i in range(count)]
        for name in names:
            self.sizes[name], md5, adler = size, hashlib.md5(), 1
            for _, piece in self.pieces(name, 0, size):
                md5.update(piece)
                adler = zlib.adler32(piece, adler)
            self.sums[name] = md5.hexdigest(), adler
        return names

    def listing(self, names, adler=True):
        return "".join(f"{n}\t{self.sizes[n]}" + (f"\t{self.sums[n][1]:08x}" if adler else "") + "\n" for n in names)

    def total(self, prefix=""):
        return sum(n for name, n in list(self.sent.items()) if name.startswith(prefix))


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_HEAD(self):
        self.do_GET()

    def do_GET(self):
        a, name = self.server, self.path.lstrip("/")
        if name not in a.sizes:
            self.send_response(404 if name else 200)
            self.send_header("Content-Length", "0")
            return self.end_headers()
        size = a.sizes[name]
        first, last = 0, size - 1
        if asked := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            first, last = int(asked[1]), min(int(asked[2] or last), last)
        if self.command == "GET":
            a.asked.append((time.monotonic(), name, first, last + 1 - first))
            a.before(name, first, True)
        self.send_response(206 if asked else 200)
        if asked:
            self.send_header("Content-Range", f"bytes {first}-{last}/{size}")
        self.send_header("Content-Length", str(last - first + 1))
        self.send_header("ETag", '"1"')
        self.end_headers()
        if self.command == "GET":
            for at, piece in a.pieces(name, first, last + 1):
                a.before(name, at, False)
                self.wfile.write(piece)
                a.sent[name] += len(piece)


class Node:
    def __init__(self, grid, name, role, argv, dir, pid=0, address="", region="", **_):
        self.grid, self.name, self.role, self.argv, self.dir, self.pid, self.address, self.region = (
            grid,
            name,
            role,
            argv,
            Path(dir),
            pid,
            address,
            region,
        )
        self.child, self.log = None, grid.dir / "logs" / f"{name}.log"

    def alive(self):
        try:  # the folder in its command line tells it from a stranger with a reused id
            return (
                self.child.poll() is None
                if self.child
                else str(self.dir).encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes()
            )
        except OSError:
            return False

    def signal(self, number):
        if self.alive():
            os.kill(self.pid, number)

    def kill(self, number=9):
        self.signal(number)

        def gone():
            try:
                return not self.alive() and (self.child or len(os.listdir(f"/proc/{self.pid}/task")) <= 1)
            except OSError:
                return True

        until(gone, 30, pause=0.02)

    def start(self):
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(
                self.argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self.pid = self.child.pid

    def restart(self, *more, **options):
        self.kill(signal.SIGTERM)
        self.kill()
        for name, value in options.items():
            self.argv[self.argv.index("--" + name) + 1] = str(value)
        self.argv += map(str, more)
        self.start()


class Grid:
    """`tess up`, with its origin pointed at self.archive. The lease is the default unless one is given."""

    def __init__(self, *options, regions=1, caches=1, pilots=1, slots=4):
        self.work = Path(tempfile.mkdtemp(prefix="l-"))
        self.work.chmod(0o755)
        self.dir, self.mounts, self.thaws, self.archive = self.work / "g", [], [], Archive()
        self.access = self.work / "origin.jsonl"
        words = ["--regions", regions, "--caches", caches, "--pilots", pilots, "--slots", slots, *options]
        subprocess.run(
            ["tess", "up", "--dir", str(self.dir), "--detach", *map(str, words)],
            check=True,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.nodes = [Node(self, **p) for p in json.loads((self.dir / "processes.json").read_text())]
        self.origin, self.config = self.role("origin")[0], self.dir / "client.yaml"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for thaw in self.thaws:
            thaw()
        for node in self.nodes:
            node.signal(signal.SIGKILL)
        for node in self.nodes:
            node.kill()
        for folder in self.mounts:
            subprocess.run(["umount", "-l", folder])
        if keep := os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.dir / "logs", keep, dirs_exist_ok=True)
        subprocess.run(["rm", "-rf", self.work])

    def serve(self, *options):
        self.origin.restart("--access-log", self.access, *options, archive=self.archive.url)
        time.sleep(1)

    def role(self, role):
        return [n for n in self.nodes if n.role == role]

    def add(self, role, name, *options, token=()):
        """Starts one more server."""
        with socket.socket() as s:
            s.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{s.getsockname()[1]}"
        self.ok("admin", "token", "issue", role, name, *token, "--save", self.work / f"{name}.token")
        folder = self.dir / "nodes" / name
        argv = [
            "tess",
            role,
            "--dir",
            folder,
            "--join",
            f"@{self.work}/{name}.token",
            "--listen",
            address,
            "--advertise",
            address,
            *options,
        ]
        self.nodes.append(node := Node(self, name, role, list(map(str, argv)), folder, address=address))
        node.start()
        return node

    def user(self, name):
        self.ok("admin", "token", "issue", "user", name, "--save", self.work / f"{name}.yaml")
        return self.work / f"{name}.yaml"

    def tmpfs(self, folder, size):
        Path(folder).mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=755", "tmpfs", folder], check=True)
        self.mounts.append(folder)
        return folder

    def once(self, *args, config=None, timeout=120):
        return subprocess.run(
            ["tess", *map(str, args)],
            capture_output=True,
            text=True,
            timeout=timeout,
            env={**os.environ, "TESS_CONFIG": str(config or self.config)},
        )

    def ok(self, *args, **more):
        deadline = time.monotonic() + 90
        while (p := self.once(*args, **more)).returncode == 75 and time.monotonic() < deadline:
            time.sleep(0.3)
        if p.returncode:
            raise RuntimeError(f"tess {args} exited {p.returncode}: {p.stderr[-600:]}")
        return p.stdout.strip()

    def show(self, *args, lines=14):
        p = self.once(*args)
        print(
            f"$ tess {' '.join(map(str, args))}  (exit {p.returncode})\n"
            + "\n".join("    " + line[:400] for line in (p.stdout + p.stderr).strip().splitlines()[-lines:]),
            flush=True,
        )
        return p.returncode

    def settle(self, seconds=120):
        until(lambda: self.once("grid", "--check").returncode == 0, seconds, "grid --check passes", 1)

    def dataset(self, name, names, adler=True, **more):
        (self.work / "list").write_text(self.archive.listing(names, adler))
        self.ok("dataset", "add", name, "--from", self.work / "list", **more)

    def hashed(self, name):
        found = re.search(r"Hashed\s+([\d.]+)%", self.ok("dataset", "show", name))
        return float(found[1]) if found else -1

    def apply(self, change):
        (self.work / "grid.yaml").write_text(change(self.ok("admin", "layout")) + "\n")
        return self.ok("admin", "apply", self.work / "grid.yaml")

    def link(self, rate):
        """Gives every region a cap, or with None takes it away."""
        regions = sorted({n.region for n in self.role("cache") if n.region})

        def change(text):
            sites = {r["name"]: r.get("sites", []) for r in __import__("yaml").safe_load(text)["regions"]}
            rows = "".join(
                f"  - {{name: {r}, sites: {json.dumps(sites[r])}" + (f", link: {rate}" if rate else "") + "}\n"
                for r in regions
            )
            return re.sub(r"^regions:\n([ -].*\n)*", "regions:\n" + rows, text + "\n", flags=re.M)

        return self.apply(change)

    def submit(self, *args, **more):
        return self.ok("submit", "--memory", "128MiB", *args, **more).split()[0]

    def counts(self, task):
        p = self.once("status", task, "--json")
        return (
            {k: json.loads(p.stdout)[k] for k in ("queued", "running", "committed", "failed")}
            if p.stdout.strip()
            else {}
        )

    def ended(self, task):
        c = self.counts(task)
        return bool(c) and c["queued"] + c["running"] == 0

    def sums(self, task):
        """The md5 sums that a task's committed jobs have printed."""
        folder = self.work / f"got-{task}"
        self.once("get", task, folder, "--partial")
        return Counter(
            s for p in folder.rglob("*stdout*") if p.is_file() for s in re.findall(r"\b[0-9a-f]{32}\b", p.read_text())
        )

    def fetches(self, prefix="", log=None):
        """How often the origin has sent each block to each region, by its access log."""
        counts, log = Counter(), log or self.access
        for line in log.read_text().splitlines() if log.exists() else ():
            if line.endswith("}") and (r := json.loads(line))["path"].startswith(prefix):
                counts.update(
                    (r["region"], r["path"], b)
                    for b in range(r["offset"] // BLOCK, -(-(r["offset"] + r["length"]) // BLOCK))
                )
        return counts

    def refetch(self, prefix=""):
        c = self.fetches(prefix)
        return f"origin sent {sum(c.values()) * BLOCK / MB:.0f} MiB for {len(c) * BLOCK / MB:.0f} distinct, one block up to {max(c.values(), default=0)} times"

    def metrics(self, node):
        import http.client

        try:
            c = http.client.HTTPSConnection(node.address, timeout=5, context=ssl._create_unverified_context())
            c.request("GET", "/metrics")
            return {k: float(v) for k, v in re.findall(r"^(tess\S*) (\S+)$", c.getresponse().read().decode(), re.M)}
        except OSError:
            return {}


def archive_with_mount(g, users, files):
    """Fills the folder archive: `files` files for each user behind a FUSE mount, and 20 for Bob beside it. Returns bindfs, and each dataset's user."""
    top, behind, lists = g.dir / "archive", g.work / "behind", {}
    for name, folder, count in [(f"u{u}", behind, files) for u in range(users)] + [("bob", top, 20)]:
        (folder / name).mkdir(parents=True)
        for i in range(count):
            (folder / name / f"f{i}").write_bytes(data := os.urandom(4000))
            lists.setdefault(name, []).append(
                f"{'nfs/' * (folder is behind)}{name}/f{i}\t{len(data)}\t{zlib.adler32(data):08x}\n"
            )
    (top / "nfs").mkdir()
    fuse = subprocess.Popen(["bindfs", "-f", "--multithreaded", behind, top / "nfs"])
    g.thaws.append(fuse.kill)
    g.mounts.append(top / "nfs")
    until(lambda: os.path.ismount(top / "nfs"), 10, "bindfs has mounted")
    configs = {name: g.user(name) for name in lists}
    for name, lines in lists.items():
        (g.work / "list").write_text("".join(lines))
        g.ok("dataset", "add", name, "--from", g.work / "list", config=configs[name])
    return fuse, configs


def drop(port, mode):
    """Silently drops a port's packets in this network: all (cut), some (loss), or those of the connections that are open now (forget)."""
    rules = [f"tcp dport {port}", f"tcp sport {port}"]
    if mode == "loss":
        rules = [f"{r} numgen random mod 100 < {setting('LOSS', 10)}" for r in rules]
    elif mode == "forget":
        lines = subprocess.run(
            ["ss", "-Htn", "state", "established", f"dport = :{port}"], capture_output=True, text=True, check=True
        ).stdout.splitlines()
        ports = "{" + ",".join(line.split()[2].rsplit(":", 1)[1] for line in lines) + "}"
        say(f"{len(lines)} open connections are forgotten")
        rules = [f"tcp dport {port} tcp sport {ports}", f"tcp sport {port} tcp dport {ports}"]
    text = (
        "table inet links { chain c { type filter hook input priority 0; "
        + "".join(f"{r} drop; " for r in rules)
        + "}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)
