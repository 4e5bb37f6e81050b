"""A local grid in a network of its own, verdicts, and a mock pilot. Needs tess on PATH, and root for the network."""

import base64
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"


class Verdict(BaseException):
    pass


def right(text):
    raise Verdict(0, "RIGHT: " + text)


def bug(text):
    raise Verdict(3, "BUG: " + text)


def broke(text):
    raise Verdict(2, "BROKE: " + text)


def case(body):
    if not os.environ.get("ONLY_LOOPBACK"):
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "ONLY_LOOPBACK": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: broke("stopped"))
    try:
        body()
        broke("no verdict")
    except Verdict as v:
        code, text = v.args
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"BROKE: {error!r}"
    print(text, flush=True)
    os._exit(code)


def until(test, seconds, what=None, pause=0.2):
    deadline = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > deadline:
            return broke(f"after {seconds} s, still not: {what}") if what else None
        time.sleep(pause)
    return value


class Grid:
    def __init__(self, *options):
        self.work = Path(tempfile.mkdtemp(prefix="d"))
        self.dir, self.nodes = self.work / "g", []
        self.config = self.dir / "client.yaml"
        subprocess.run(
            ["tess", "up", "--dir", self.dir, "--detach", *map(str, options)], check=True, capture_output=True
        )
        self.nodes = json.loads((self.dir / "processes.json").read_text())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            self.kill(node)
        time.sleep(1)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.work, ignore_errors=True)

    def alive(self, node):
        try:
            return node["dir"].encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes()
        except OSError:
            return False

    def kill(self, node, number=signal.SIGKILL):
        if self.alive(node):
            os.kill(node["pid"], number)

    def role(self, role):
        return [n for n in self.nodes if n["role"] == role]

    def rss(self, node):
        """In MB."""
        try:
            return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10
        except (OSError, TypeError):
            return 0

    def once(self, *args, config=None, timeout=120):
        try:
            return subprocess.run(
                ["tess", *map(str, args)],
                capture_output=True,
                text=True,
                timeout=timeout,
                env={**os.environ, "TESS_CONFIG": str(config or self.config)},
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(args, -1, "", "no answer in time")

    def ok(self, *args, **kw):
        r = self.once(*args, **kw)
        if r.returncode:
            broke(f"tess {' '.join(map(str, args))[:200]} exited {r.returncode}: {r.stderr[-400:]}")
        return r.stdout.strip()

    def user(self, name):
        config = self.work / f"{name}.yaml"
        self.ok("admin", "token", "issue", "user", name, "--save", config)
        return config

    def status(self, task, **kw):
        return json.loads(self.once("status", task, "--json", **kw).stdout.splitlines()[0])

    def leader(self):
        name = json.loads(self.ok("grid", "--json"))["leader"]
        return next(n for n in self.nodes if n["name"] == name)

    def settings(self, **settings):
        text = self.ok("admin", "layout")
        for k, v in settings.items():
            text = re.sub(rf"^  {k}: .*\n?", "", text, flags=re.M).rstrip("\n") + f"\n  {k}: {v}"
        (self.work / "grid.yaml").write_text(text + "\n")
        self.ok("admin", "apply", self.work / "grid.yaml")

    def tls(self, address, role, timeout=30):
        pem = re.findall(r"-----BEGIN CERT.*?END CERTIFICATE-----", self.config.read_text(), re.S)[0]
        context = ssl.create_default_context(cadata=re.sub(r"^ +", "", pem, flags=re.M))
        host, port = address.split(":")
        return context.wrap_socket(socket.create_connection((host, int(port)), timeout), server_hostname=f"{role}.tess")

    def http(self, node, method, path, body=None, headers=None):
        if headers is None:
            headers = {}
        c = http.client.HTTPConnection(f"{node['role']}.tess")
        c.sock = self.tls(node["address"], node["role"])
        try:
            c.request(method, path, body, headers)
            return c.getresponse().read().decode()
        finally:
            c.close()


def varint(n):
    out = b""
    while n > 127:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def message(*fields):
    """Protobuf, from pairs of a field's number and an int, a float, a str or bytes."""
    out = b""
    for number, v in fields:
        if isinstance(v, float):
            out += varint(number << 3 | 1) + struct.pack("<d", v)
        elif isinstance(v, int):
            out += varint(number << 3) + varint(v)
        else:
            v = v.encode() if isinstance(v, str) else v
            out += varint(number << 3 | 2) + varint(len(v)) + v
    return out


def read_varint(take):
    n = shift = 0
    while (b := take(1)[0]) > 127:
        n, shift = n | (b & 127) << shift, shift + 7
    return n | b << shift


def parse(data):
    """The values of each field, by its number."""
    import io

    f, fields = io.BytesIO(data), {}
    while f.tell() < len(data):
        key = read_varint(f.read)
        kind = key & 7
        value = read_varint(f.read) if kind == 0 else f.read({1: 8, 5: 4}.get(kind) or read_varint(f.read))
        fields.setdefault(key >> 3, []).append(value)
    return fields


TAGS = [
    "arch=amd64",
    *("tess=" + t for t in ["entries", "packs", "safeguards", "nights", "mended", "ruled", "software", "trace"]),
]


class Line:
    """One connection to a relay, on which any number of mock pilots call."""

    def __init__(self, g, token_file, name):
        raw = Path(token_file).read_text().strip().removeprefix("tessjoin1.")
        token = parse(base64.urlsafe_b64decode(raw + "=" * (-len(raw) % 4)))[3][0].decode()
        headers = {"Content-Type": "application/json", "Authorization": "Bearer " + token}
        entered = json.loads(
            g.http(g.leader(), "POST", "/tess.v1.Grid/Enter", json.dumps({"pilot": name, "all_caches": True}), headers)
        )
        if "session" not in entered:
            broke(f"the mock pilot was not let in: {entered}")
        self.session, self.epoch, self.calls = entered["session"], int(entered["directory"]["epoch"]), 0
        self.socket = g.tls(g.role("relay")[0]["address"], "relay", None)
        self.socket.sendall(
            f"GET /line HTTP/1.1\r\nHost: relay.tess\r\nConnection: Upgrade\r\nUpgrade: tess-line/1\r\nAuthorization: Bearer {self.session}\r\n\r\n".encode()
        )
        self.file = self.socket.makefile("rb")
        if b"101" not in self.file.readline():
            broke("the relay refused the mock pilot")
        while self.file.readline().strip():
            pass

    def send(self, incarnation, cores, *fields, hold=0.5):
        self.calls += 1
        machine = message(
            (1, f"mock{incarnation}"),
            (2, message((1, cores), (2, cores << 32), (3, cores << 36))),
            *((3, t) for t in TAGS),
            (10, 1),
            (11, "0.9.0"),
        )
        request = message((1, incarnation), (2, self.calls), (3, machine), (8, self.epoch), (9, hold), *fields)
        call = message((1, self.calls), (2, self.session), (3, request))
        self.socket.sendall(varint(len(call)) + call)
        return self.calls

    def receive(self):
        """The call's id, and the fields of its SyncResponse."""
        reply = parse(self.file.read(read_varint(self.file.read)))
        response = parse(reply.get(2, [b""])[0])
        if 5 in response:
            self.epoch = max(self.epoch, parse(response[5][0]).get(1, [0])[0])
        return reply.get(1, [0])[0], response

    def sync(self, *args, **kw):
        self.send(*args, **kw)
        return self.receive()[1]
