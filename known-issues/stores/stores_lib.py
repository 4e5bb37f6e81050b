"""What the scripts about stores and deliveries share. Needs tess on PATH, and root for mounts. Each script gets a network and mounts of its own."""

import hashlib
import http.server
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
BEGAN = time.monotonic()


class Bug(Exception):
    """The system behaved wrongly."""


def main(case):
    if not os.environ.get("STORES_CONFINED"):
        os.environ["STORES_CONFINED"] = "1"
        os.execvp("unshare", ["unshare", "-nm", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        sh("ip", "link", "set", "lo", "up")
        verdict, code = f"PASS: {case()}", 0
    except Bug as bug:
        verdict, code = f"FAIL: {bug}", 3
    except BaseException as error:
        traceback.print_exc()
        verdict, code = f"ERROR: {error!r}", 2
    print(verdict.replace("\n", " "), flush=True)
    sys.exit(code)


def say(*what):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *what, flush=True)


def sh(*args):
    return subprocess.run(list(map(str, args)), check=True, capture_output=True, text=True).stdout


def until(what, seconds, pause=0.5):
    deadline = time.monotonic() + seconds
    while not (result := what()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def need(holds, what):
    if not holds:
        raise RuntimeError(f"the setup failed: {what}")


class Node:
    def __init__(self, grid, name, role, folder, address, argv, pid=0):
        self.grid, self.name, self.role, self.dir, self.address, self.argv, self.pid, self.child = (
            grid,
            name,
            role,
            Path(folder),
            address,
            argv,
            pid,
            None,
        )

    def alive(self):
        if self.child:
            return self.child.poll() is None
        try:  # its folder tells it from a stranger with the same id
            return str(self.dir).encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes()
        except OSError:
            return False

    def send(self, number):
        if self.alive():
            os.kill(self.pid, number)

    def kill(self, number=signal.SIGKILL):
        was = self.alive()
        self.send(number)
        until(lambda: not self.alive(), 30, 0.02)
        self.send(signal.SIGKILL)
        if was and not self.child:
            until(
                lambda: not os.path.exists(f"/proc/{self.pid}/task") or len(os.listdir(f"/proc/{self.pid}/task")) <= 1,
                10,
                0.02,
            )

    def stop(self):
        self.kill(signal.SIGTERM)

    def start(self, *flags, before=()):
        self.argv += map(str, flags)
        with (self.grid.dir / "logs" / f"{self.name}.log").open("ab") as log:
            self.child = subprocess.Popen(
                [*map(str, before), *self.argv],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.pid = self.child.pid

    def threads(self):
        return len(os.listdir(f"/proc/{self.pid}/task"))

    def log(self):
        return (self.grid.dir / "logs" / f"{self.name}.log").read_text(errors="replace")


class Grid:
    def __init__(self, *options, lease="20s", slots=4, regions=1):
        self.work = Path(tempfile.mkdtemp(prefix="s"))
        self.work.chmod(0o755)
        self.dir, self.nodes, self.undo = self.work / "g", {}, []
        self.options = (
            "--regions",
            regions,
            "--caches",
            1,
            "--pilots",
            1,
            "--slots",
            slots,
            "--lease",
            lease,
            *options,
        )
        self.env = {**os.environ, "TESS_CONFIG": str(self.dir / "client.yaml")}

    def __enter__(self):
        try:
            self.ok("up", "--dir", self.dir, "--detach", "--any-user", *self.options)
            for p in json.loads((self.dir / "processes.json").read_text()):
                self.nodes[p["name"]] = Node(self, p["name"], p["role"], p["dir"], p["address"], p["argv"], p["pid"])
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for n in self.nodes.values():
            n.send(signal.SIGKILL)
        for command in reversed(self.undo):
            subprocess.run(list(map(str, command)), capture_output=True)
        for n in self.nodes.values():
            n.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.work, ignore_errors=True)

    def __getitem__(self, name):
        return self.nodes[name]

    def role(self, role):
        return [n for n in self.nodes.values() if n.role == role]

    def run(self, *args, timeout=120, config=None):
        env = {**self.env, "TESS_CONFIG": str(config)} if config else self.env
        try:
            p = subprocess.run(
                ["tess", *map(str, args)],
                env=env,
                cwd=self.work,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            return -1, "", "hung"
        return p.returncode, p.stdout.strip(), p.stderr.strip()

    def ok(self, *args, **how):
        for _ in range(5):
            code, out, err = self.run(*args, **how)
            if code != 75:
                break
        need(code == 0, f"tess {args}: {code} {out} {err}")
        return out

    def show(self, *args, **how):
        code, out, err = self.run(*args, **how)
        say(
            f"$ tess {' '.join(map(str, args))[:100]} -> {code}\n        "
            + (out + "\n" + err).strip()[-900:].replace("\n", "\n        ")
        )
        return code

    def configure(self, destinations=None, link=None, **settings):
        """Applies grid.yaml with other destinations, a link for r0, or settings."""
        text = self.ok("admin", "layout") + "\n"
        if destinations is not None:
            text = re.sub(r"^destinations:\n(  .*\n)*", "", text, flags=re.M)
            text = text.replace(
                "settings:\n", "destinations: " + json.dumps(destinations, default=str) + "\nsettings:\n"
            )
        if link:
            text = text.replace("  - name: r0\n", f"  - name: r0\n    link: {link}\n")
        for key, value in settings.items():
            text = re.sub(rf"^  {key}: .*\n", "", text, flags=re.M).replace(
                "settings:\n", f"settings:\n  {key}: {value}\n"
            )
        (self.work / "grid.yaml").write_text(text)
        return self.ok("admin", "apply", self.work / "grid.yaml")

    def add_store(self, name, *issue, flags=(), folder=None):
        token, host = self.dir / "join" / f"{name}.new", self["store-0"].address.split(":")[0]
        self.ok("admin", "token", "issue", "store", name, *issue, "--save", token)
        address, folder = f"{host}:{9000 + len(self.nodes)}", folder or self.dir / "nodes" / name
        n = self.nodes[name] = Node(
            self,
            name,
            "store",
            folder,
            address,
            [
                self["store-0"].argv[0],
                "store",
                "--dir",
                str(folder),
                "--join",
                f"@{token}",
                "--listen",
                address,
                "--advertise",
                address,
            ],
        )
        n.start(*flags)
        return n

    def stores(self):
        """Each store's last report."""
        return {
            n["node"]["name"]: n.get("status") or {}
            for n in json.loads(self.ok("grid", "--json"))["nodes"]
            if n["node"]["role"] == "store"
        }

    def used(self):
        return {name: s.get("used_bytes", 0) for name, s in self.stores().items()}

    def check(self, seconds=60, *flags):
        """Whether `tess grid --check` comes to pass. Its last words are in self.said."""

        def passes():
            code, out, err = self.run("grid", "--check", *flags, timeout=60)
            self.said = (out + " " + err).strip()
            return code == 0

        return until(passes, seconds)

    def settle(self, seconds=90):
        need(self.check(seconds), f"the check does not pass: {self.said}")

    def submit(self, jobs, size, *flags, **how):
        """Each job's output is random, and its log has the md5."""
        return self.ok(
            "submit",
            "--memory",
            "64MiB",
            "--count",
            jobs,
            *flags,
            "--output",
            "out",
            "--",
            "sh",
            "-c",
            f"head -c {size} /dev/urandom > out; md5sum < out",
            **how,
        )

    def wait(self, task, seconds=90):
        return self.run("wait", task, "--timeout", f"{seconds}s", timeout=seconds + 40)[0] == 0

    def produce(self, jobs, size, *flags):
        task = self.submit(jobs, size, *flags)
        need(self.wait(task), f"task {task} did not end: {self.run('why', task)}")
        return task

    def status(self, task):
        return json.loads(self.ok("status", task, "--json"))

    def fetch(self, task, timeout=120):
        """How many of a task's outputs `tess get` gives whole. Its words are in self.said."""
        folder = tempfile.mkdtemp(dir=self.work)
        code, out, err = self.run("get", task, folder, timeout=timeout)
        self.said, count = f"exit {code}: {out} {err}"[-500:], whole(folder)
        shutil.rmtree(folder)
        return count

    def ext4(self, name, size, at=None, *options):
        """Mounts a small file system of its own."""
        image, at = self.work / f"{name}.img", Path(at or self.work / name)
        sh("truncate", "-s", size, image)
        sh("mkfs.ext4", "-q", "-m", 0, *options, image)
        at.mkdir(parents=True, exist_ok=True)
        sh("mount", "-o", "loop", image, at)
        self.undo += [("umount", "-l", at), ("fsfreeze", "-u", at)]
        return at


def whole(folder):
    """How many outputs in a folder match the md5 in their logs."""
    return sum(
        (p.parent / "stdout").exists() and hashlib.md5(p.read_bytes()).hexdigest() in (p.parent / "stdout").read_text()
        for p in Path(folder).glob("[0-9]*/out")
    )


class Dav(http.server.ThreadingHTTPServer):
    """A small, sound WebDAV server. before(handler) and stored(handler, size) may delay its answers."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, root):
        super().__init__(("127.0.0.1", 0), DavHandler)
        self.root, self.url, self.taken = Path(root), f"http://127.0.0.1:{self.server_port}/", 0
        self.before, self.stored = lambda handler: None, lambda handler, size: None
        self.root.mkdir(exist_ok=True)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Clients break their connections."""


class DavHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def local(self, url=None):
        if url is None:
            self.server.before(self)
        return self.server.root / urllib.parse.unquote(urllib.parse.urlsplit(url or self.path).path).strip("/")

    def answer(self, code, body=b"", size=None, **headers):
        self.send_response(code)
        self.send_header("Content-Length", str(len(body) if size is None else size))
        for key, value in headers.items():
            self.send_header(key.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        path = self.local()
        if not path.is_file():
            return self.answer(200 if path.exists() else 404)
        size, first = path.stat().st_size, int((re.findall(r"bytes=(\d+)-", self.headers.get("Range", "")) or [0])[0])
        self.answer(206, size=size - first, Content_Range=f"bytes {first}-{size - 1}/{size}") if first else self.answer(
            200, size=size
        )
        if self.command == "GET":
            with path.open("rb") as f:
                f.seek(first)
                shutil.copyfileobj(f, self.wfile, 1 << 18)

    do_HEAD = do_GET

    def do_PUT(self):
        path, size = self.local(), int(self.headers.get("Content-Length", 0))
        with tempfile.NamedTemporaryFile(dir=self.server.root.parent) as spool:
            left = size
            while left and (piece := self.rfile.read(min(left, 1 << 20))):
                left -= spool.write(piece)
            spool.flush()
            if left or not path.parent.is_dir():
                return self.answer(409)
            self.server.taken += size
            self.server.stored(self, size)
            path.unlink(missing_ok=True)
            os.link(spool.name, path)
        self.answer(201)

    def do_MKCOL(self):
        try:
            self.local().mkdir()
            self.answer(201)
        except FileExistsError:
            self.answer(405)
        except FileNotFoundError:
            self.answer(409)

    def do_MOVE(self):
        source, target = self.local(), self.local(self.headers["Destination"])
        if not source.exists() or target.exists() or not target.parent.is_dir():
            return self.answer(404 if not source.exists() else 412 if target.exists() else 409)
        source.rename(target)
        self.answer(201)

    def do_DELETE(self):
        path = self.local()
        if not path.exists():
            return self.answer(404)
        shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.answer(204)

    def do_PROPFIND(self):
        path = self.local()
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if not path.exists():
            return self.answer(404)
        rows = "".join(
            f"<D:response><D:href>{urllib.parse.quote('/' + str(p.relative_to(self.server.root)) + '/' * p.is_dir())}</D:href><D:propstat><D:prop>"
            f"<D:resourcetype>{'<D:collection/>' * p.is_dir()}</D:resourcetype></D:prop><D:status>HTTP/1.1 200 OK</D:status></D:propstat></D:response>"
            for p in [path, *(path.iterdir() if path.is_dir() else [])]
        )
        self.answer(
            207,
            f'<?xml version="1.0"?><D:multistatus xmlns:D="DAV:">{rows}</D:multistatus>'.encode(),
            Content_Type="application/xml",
        )


def held(*folders):
    """The objects in some stores' folders, read from the packs. A deleted one has a hole where its bytes were."""
    keys = []
    for pack in (p for folder in folders for p in Path(folder).glob("objects/packs/*/*")):
        try:
            with pack.open("rb") as f:
                while (head := f.read(50)).startswith(b"tessobj") and len(head) == 50:
                    key, size = f.read(int.from_bytes(head[8:10], "big")), int.from_bytes(head[10:18], "big")
                    if any(f.read(20)[4:]):
                        keys.append(key.decode())
                    f.seek(size - 16, 1)
        except FileNotFoundError:
            pass
    return keys
