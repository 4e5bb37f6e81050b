"""What these scripts share: a grid in which every node has a network namespace of its own, its users, and their record.
It is taken from known-issues/history_lib.py and review/stress/wan_lib.py, and adds cuts of a region. Needs root, unshare, nsenter, ip, /dev/net/tun, and tess on PATH."""

from __future__ import annotations

import collections
import fcntl
import http.client
import json
import multiprocessing
import os
import random
import re
import select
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
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]
PATIENCE = 240  # seconds for any one task, call or repair


class Violation(Exception):
    """A promise was broken."""


def require(holds: bool, promise: str, what: str) -> None:
    if not holds:
        raise Violation(f"{promise}: {what}")


class Record:
    """The history, the counts of what was checked, and the violations."""

    def __init__(self, path: Path) -> None:
        self.file = path.open("a")
        self.lock = threading.Lock()
        self.start = time.monotonic()
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []

    def log(self, **event: Any) -> None:
        with self.lock:
            print(json.dumps({"t": round(time.monotonic() - self.start, 3), **event}), file=self.file, flush=True)

    def count(self, name: str, n: int = 1) -> None:
        with self.lock:
            self.counts[name] += n

    def guard(self, who: str, step: Callable[[], object]) -> None:
        try:
            step()
        except Exception as error:
            text = f"{who}: {error}" if isinstance(error, Violation) else f"{who}: HARNESS {traceback.format_exc()}"
            self.violations.append(text)
            self.log(violation=text)
            print("VIOLATION", text[:1500], flush=True)


@dataclass
class Reply:
    code: int
    out: bytes
    err: str

    @property
    def text(self) -> str:
        return self.out.decode().strip()

    def rows(self) -> list[Json]:
        return [json.loads(line) for line in self.out.splitlines()]


class Client:
    """One user's way in, by the command line or the JSON API."""

    def __init__(self, name: str, config: Path, record: Record) -> None:
        self.name, self.config, self.record = name, config, record
        text = config.read_text()
        self.matchmakers: list[str] = re.findall(r"^\s+- (\S+:\d+)$", text, re.M)
        self.token: str = re.findall(r"^token: (\S+)$", text, re.M)[0]
        pem = re.findall(r"-----BEGIN CERT.*?END CERTIFICATE-----", text, re.S)[0]
        self.tls = ssl.create_default_context(cadata=re.sub(r"^ +", "", pem, flags=re.M))

    def once(self, *args: object, stdin: bytes = b"", timeout: float = PATIENCE + 60) -> Reply:
        words, began = [str(a) for a in args], time.monotonic()
        try:
            p = subprocess.run(
                ["tess", *words],
                input=stdin,
                capture_output=True,
                timeout=timeout,
                env={**os.environ, "TESS_CONFIG": str(self.config)},
            )
            reply = Reply(p.returncode, p.stdout, p.stderr.decode(errors="replace").strip())
        except subprocess.TimeoutExpired:
            reply = Reply(-1, b"", f"hung for {timeout} s")
        self.record.log(
            user=self.name,
            cli=[w[:300] for w in words[:60]],
            took=round(time.monotonic() - began, 3),
            code=reply.code,
            out=reply.out[:400].decode(errors="replace"),
            err=reply.err[-600:],
        )
        self.record.count("calls")
        return reply

    def cli(self, *args: object, stdin: bytes = b"") -> Reply:
        """Repeats a command while it says "not now"."""
        deadline = time.monotonic() + PATIENCE
        while (reply := self.once(*args, stdin=stdin)).code == 75 and time.monotonic() < deadline:
            time.sleep(0.2)
        return reply

    def ok(self, *args: object, stdin: bytes = b"") -> Reply:
        reply = self.cli(*args, stdin=stdin)
        require(
            reply.code == 0, "command", f"tess {' '.join(map(str, args))[:200]} exited {reply.code}: {reply.err[-500:]}"
        )
        return reply

    def connect(self, address: str, timeout: float, role: str = "matchmaker") -> http.client.HTTPConnection:
        host, port = address.split(":")
        connection = http.client.HTTPConnection(f"{role}.tess")
        connection.sock = self.tls.wrap_socket(
            socket.create_connection((host, int(port)), timeout), server_hostname=f"{role}.tess"
        )
        return connection

    def post(self, method: str, body: Json | bytes, at: int = 0, timeout: float = 10) -> tuple[int, Json]:
        """One request to one matchmaker. Status 0 is no answer."""
        status, answer = 0, {}
        try:
            connection = self.connect(self.matchmakers[at % len(self.matchmakers)], timeout)
            try:
                connection.request(
                    "POST",
                    f"/tess.v1.{method}",
                    body if isinstance(body, bytes) else json.dumps(body),
                    {"Content-Type": "application/json", "Authorization": f"Bearer {self.token}"},
                )
                response = connection.getresponse()
                answer, status = json.loads(response.read()), response.status
                if retry := response.getheader("Retry-After"):
                    answer["Retry-After"] = retry
            finally:
                connection.close()
        except (OSError, ValueError, http.client.HTTPException) as error:
            answer = {"message": repr(error)}
        self.record.log(
            user=self.name,
            api=method,
            body=str(body[:400] if isinstance(body, bytes) else body)[:400],
            status=status,
            answer=str(answer)[:400],
        )
        self.record.count("calls")
        require(status != 429 or "Retry-After" in answer, "P5", f"{method} was refused with no time: {answer}")
        return status, answer

    def api(self, method: str, body: Json) -> tuple[int, Json]:
        deadline, at = time.monotonic() + PATIENCE, 0
        while (reply := self.post(method, body, at))[0] in (0, 429, 503, 504) and time.monotonic() < deadline:
            at += 1
            time.sleep(0.1)
        return reply


PORTS = {"matchmaker": 7440, "relay": 7441, "cache": 7442, "origin": 7443, "store": 7444, "pilot": 0}
HUB = "10.201.0.1"  # the router, where the clients are


def isolate() -> None:
    if not os.environ.get("HISTORY_ISOLATED"):
        os.environ["HISTORY_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-nm", sys.executable, *sys.argv])
    links = re.findall(r"^\s*(\S+):", Path("/proc/self/net/dev").read_text(), re.M)
    if "lo" not in links or any(name.startswith(("eth", "en")) for name in links):
        sys.exit("HARNESS: not in a network of its own")
    ip("link set lo up", f"addr add {HUB}/32 dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")  # of this namespace only
    ip("rule add pref 32000 lookup local", "rule del pref 0")


def ip(*lines: str, pid: int = 0) -> None:
    enter = ["nsenter", "-t", str(pid), "-n"] if pid else []
    subprocess.run([*enter, "ip", "-batch", "-"], input="\n".join(lines).encode() + b"\n", check=True)


class Host:
    def __init__(self, grid: NetGrid, name: str, role: str) -> None:
        self.grid, self.name, self.role = grid, name, role
        n = len(grid.hosts) + 10
        self.ip, self.dir = f"10.201.0.{n}", grid.work / "nodes" / name
        self.disk = self.dir if grid.small_disks and role in ("matchmaker", "store") else None
        if self.disk:
            self.disk.mkdir()
            self.device = grid.work / f"{name}.ext4"
            subprocess.run(["mkfs.ext4", "-q", "-m0", self.device, "300M"], check=True, capture_output=True)
            self.mount()
            self.dir = self.disk / "data"
        self.address = f"{self.ip}:{PORTS[role]}"
        self.log = grid.work / "logs" / f"{name}.log"
        self.holder = subprocess.Popen(
            ["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.holder.stdout.readline()
        ip(
            f"link add h{n} type veth peer name eth0 netns {self.holder.pid}",
            f"addr add {HUB}/32 dev h{n}",
            f"link set h{n} up",
            f"route add {self.ip}/32 dev h{n}",
        )
        ip(
            "link set lo up",
            f"addr add {self.ip}/32 dev eth0",
            "link set eth0 up",
            f"route add {HUB}/32 dev eth0",
            f"route add 10.201.0.0/24 via {HUB}",
            pid=self.holder.pid,
        )
        self.argv: list[str] = []
        self.child: subprocess.Popen[bytes] | None = None
        self.wanted = False
        grid.hosts.append(self)

    def start(self) -> None:
        self.dir.mkdir(parents=True, exist_ok=True)
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(
                ["nsenter", "-t", str(self.holder.pid), "-n", *self.argv],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.wanted = True

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,discard", self.device, self.disk], check=True)

    def cut_power(self) -> None:
        """Kills the process, and loses all that it has not synced."""
        self.signal(signal.SIGSTOP)
        assert os.path.ismount(self.disk) and os.stat(self.disk).st_dev != os.stat(self.grid.work).st_dev
        fd = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush of the journal
        os.close(fd)
        self.kill()
        subprocess.run(["umount", self.disk], check=True)
        subprocess.run(
            ["cp", "--sparse=always", self.device, f"{self.device}.new"], check=True
        )  # a sandbox may still hold the old one
        os.rename(f"{self.device}.new", self.device)
        self.mount()

    def alive(self) -> bool:
        return self.child is not None and self.child.poll() is None

    def signal(self, number: int) -> None:
        if self.alive():
            self.child.send_signal(number)

    def kill(self, number: int = 9) -> None:
        self.wanted = False
        if self.alive():
            self.signal(number)
            self.signal(signal.SIGCONT)
            try:
                self.child.wait(40)
            except subprocess.TimeoutExpired:
                self.child.kill()
                self.child.wait()

    def wipe(self) -> None:
        shutil.rmtree(self.dir, ignore_errors=True)

    def copy_disk(self, to: Path) -> None:
        """An image of the disk at one instant."""
        self.signal(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.rmtree(to, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", self.dir, to], check=True)
        self.signal(signal.SIGCONT)

    def put_disk(self, image: Path) -> None:
        self.wipe()
        subprocess.run(["cp", "-a", "--sparse=always", image, self.dir], check=True)


class NetGrid:
    def __init__(self, lease: str = "3s", regions: int = 1, settings: str = "", small_disks: bool = False) -> None:
        self.small_disks = small_disks  # file systems of their own, which can be filled or lose power
        self.work = Path(tempfile.mkdtemp(prefix="history-"))
        for folder in ("nodes", "logs", "archive"):
            (self.work / folder).mkdir()
        self.record = Record(self.work / "history.jsonl")
        self.hosts: list[Host] = []
        self.rules: list[str] = []
        self.serial = 0
        self.keep = bool(os.environ.get("KEEP"))
        self.layout = (
            "regions:\n"
            + "".join(f"  - {{name: r{r}, sites: [s{r}]}}\n" for r in range(regions))
            + f"settings:\n  lease: {lease}\n{settings}"
        )

    def __enter__(self) -> NetGrid:
        return self

    def __exit__(self, *_: object) -> None:
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        for host in self.hosts:
            host.kill()
            host.holder.kill()
            host.holder.wait()
            if host.disk and not self.keep:
                subprocess.run(["umount", "-l", host.disk])
        if not self.keep:
            shutil.rmtree(self.work, ignore_errors=True)

    def init(self) -> Host:
        first, config = Host(self, "m0", "matchmaker"), self.work / "client.yaml"
        subprocess.run(
            ["tess", "admin", "init", "--dir", first.dir, "--name", "m0", "--address", first.address, "--save", config],
            check=True,
            capture_output=True,
        )
        first.argv = [
            "tess",
            "matchmaker",
            "--dir",
            str(first.dir),
            "--listen",
            first.address,
            "--advertise",
            first.address,
        ]
        first.start()
        self.admin = Client("admin", config, self.record)
        (self.work / "grid.yaml").write_text(self.layout)
        self.admin.ok("admin", "apply", self.work / "grid.yaml")
        return first

    def token(self, host: Host, *options: str) -> list[str]:
        token = self.work / f"{host.name}.token"
        token.unlink(missing_ok=True)
        self.admin.ok("admin", "token", "issue", host.role, host.name, *options, "--save", token)
        return ["--join", f"@{token}"]

    def server(self, role: str, name: str, token: tuple[str, ...] = (), options: tuple[str, ...] = ()) -> Host:
        host = Host(self, name, role)
        host.argv = [
            "tess",
            role,
            "--dir",
            str(host.dir),
            "--listen",
            host.address,
            "--advertise",
            host.address,
            *options,
            *self.token(host, *token),
        ]
        host.start()
        return host

    def grow(self, to: int) -> None:
        for i in range(len(self.role("matchmaker")), to):
            self.server("matchmaker", f"m{i}")
        until(
            lambda: (
                sum(s.get("state") in ("leader", "follower") and not s.get("detail") for s in self.standings().values())
                == to
            ),
            60,
            "the matchmakers join",
        )
        time.sleep(0.5)
        self.admin.ok("admin", "token", "issue", "admin", "admin", "--save", self.admin.config)
        self.admin = Client("admin", self.admin.config, self.record)

    def pilot(self, name: str, site: str, slots: int, *more: str) -> Host:
        host, token = Host(self, name, "pilot"), self.work / f"{site}.token"
        if not token.exists():
            self.admin.ok("admin", "token", "issue", "site", site, "--save", token)
        host.argv = [
            "tess",
            "pilot",
            "--dir",
            str(host.dir),
            "--join",
            f"@{token}",
            "--name",
            name,
            "--slots",
            str(slots),
            "--memory",
            "64GiB",
            "--disk",
            "32GiB",
            "--idle-exit",
            "0",
            "--notice",
            "2s",
            *more,
        ]
        host.start()
        return host

    def rest(self, regions: int = 1, stores: int = 3, pilots: int = 1, slots: int = 4, twins: int = 1) -> None:
        """Everything but the matchmakers."""
        for i in range(stores):
            self.server("store", f"store{i}", ("--site", f"c{i % 3}"))
        self.server("origin", "origin", options=("--archive", str(self.work / "archive")))
        for r in range(regions):
            for i in range(twins):
                self.server("relay", f"r{r}relay{i}", ("--region", f"r{r}"))
                self.server("cache", f"r{r}cache{i}", ("--region", f"r{r}"), ("--size", "256MB"))
            for i in range(pilots):
                self.pilot(f"r{r}pilot{i}", f"s{r}", slots)

    def role(self, role: str) -> list[Host]:
        return [h for h in self.hosts if h.role == role]

    def user(self, name: str) -> Client:
        config = self.work / f"{name}.yaml"
        self.admin.ok("admin", "token", "issue", "user", name, "--group", "all", "--save", config)
        return Client(name, config, self.record)

    def at(self, client: Client, *hosts: Host) -> Client:
        """The same user, with a client.yaml that names only these matchmakers."""
        config = self.work / f"{client.name}-{'-'.join(h.name for h in hosts)}.yaml"
        config.write_text(
            re.sub(
                r"(^\s+- \S+:\d+\n)+",
                "".join(f"    - {h.address}\n" for h in hosts),
                client.config.read_text(),
                flags=re.M,
            )
        )
        return Client(client.name, config, self.record)

    def standing(self, host: Host) -> dict:
        try:
            c = self.admin.connect(host.address, 0.5)
            try:
                c.request(
                    "POST",
                    "/tess.v1.Quorum/Standing",
                    "{}",
                    {"Content-Type": "application/json", "Authorization": f"Bearer {self.admin.token}"},
                )
                return json.loads(c.getresponse().read())
            finally:
                c.close()
        except Exception:
            return {}

    def standings(self) -> dict[str, dict]:
        return {h.name: self.standing(h) for h in self.role("matchmaker") if h.alive()}

    def leader(self) -> Host | None:
        leading = sorted(
            (int(s.get("term", 0)), name) for name, s in self.standings().items() if s.get("state") == "leader"
        )
        return next((h for h in self.hosts if leading and h.name == leading[-1][1]), None)

    def rule(self, source: Host, target: Host, more: str = "") -> str:
        self.serial = self.serial % 30000 + 1
        self.rules.append(f"pref {self.serial} from {source.ip} to {target.ip} {more} blackhole")
        return self.rules[-1]

    def drop(self, source: Host, target: Host, calls_only: bool = False) -> None:
        """Drops the packets from source to target, or only those of the connections that source makes."""
        if PORTS[target.role] or not calls_only:
            ip("rule add " + self.rule(source, target, f"ipproto tcp dport {PORTS[target.role]}" * calls_only))

    def hide(self, host: Host) -> None:
        """Drops the packets from the clients to a host."""
        self.serial = self.serial % 30000 + 1
        self.rules.append(f"pref {self.serial} iif lo to {host.ip} blackhole")
        ip("rule add " + self.rules[-1])

    def split(self, some: list[Host], others: list[Host]) -> list[str]:
        rules = [self.rule(*pair) for a in some for b in others if a is not b for pair in ((a, b), (b, a))]
        ip(*("rule add " + rule for rule in rules))
        return rules

    def heal(self, rules: list[str] | None = None) -> None:
        rules = list(self.rules if rules is None else rules)
        self.rules = [rule for rule in self.rules if rule not in rules]
        if rules:
            ip(*("rule del " + rule for rule in rules))

    def settle(self, patience: float = 120) -> None:
        until(lambda: self.admin.once("grid", "--check").code == 0, patience, "grid --check passes")


def until(holds, patience: float, what: str, pause: float = 0.2):
    deadline = time.monotonic() + patience
    while not (result := holds()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {patience} s until {what}")
        time.sleep(pause)
    return result


def verdict(main) -> None:
    """Runs a case, which returns what is wrong, or nothing."""
    try:
        wrong = main()
    except Exception:
        traceback.print_exc(file=sys.stdout)
        print("HARNESS BROKE")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "OK")
    sys.exit(3 if wrong else 0)


CONTROL = bool(os.environ.get("CONTROL"))


def setting(name: str, default: float) -> float:
    return float(os.environ.get(name, default))


class Link:
    """Carries the packets between two sets of hosts, with a tail-drop queue each way. Direction 0 is into the region."""

    def __init__(self, rate: float, rtt: float, loss: float = 0, queue: float = 0.1, up_rate: float = 0) -> None:
        self.fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(
            self.fd, 0x400454CA, struct.pack("16sH", b"wan", 0x1001)
        )  # TUNSETIFF: a TUN device with bare packets
        for name in ("all", "wan"):
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")  # of this namespace only
        ip(
            "link set wan up txqueuelen 20000",
            "route add default dev wan table 7",
            "rule add pref 31000 iif wan lookup main",
        )
        self.rates, self.loss = (
            multiprocessing.RawArray("d", [rate, up_rate or rate]),
            multiprocessing.RawValue("d", loss),
        )
        self.sent, self.inside = multiprocessing.RawArray("d", 2), multiprocessing.RawArray("b", 256)
        self.child = multiprocessing.Process(target=self.carry, args=(rtt / 2, queue), daemon=True)
        self.child.start()

    def between(self, region: list[Host], centre: list[Host]) -> None:
        for host in region:
            self.inside[int(host.ip.split(".")[3])] = 1
        ip(
            *(
                f"rule add pref 31500 from {a.ip} to {b.ip} lookup 7"
                for r in region
                for c in centre
                for a, b in ((r, c), (c, r))
            )
        )

    def carry(self, delay: float, queue: float) -> None:
        lines, free, chance, parent = (
            (collections.deque(), collections.deque()),
            [0.0, 0.0],
            random.Random(1).random,
            os.getppid(),
        )
        while os.getppid() == parent:
            now = time.monotonic()
            for way, line in enumerate(lines):
                while line and line[0][0] <= now:
                    packet = line.popleft()[1]
                    self.sent[way] += len(packet)
                    os.write(self.fd, packet)
            select.select([self.fd], [], [], max(0.0005, min([line[0][0] - now for line in lines if line] or [1])))
            now = time.monotonic()
            for _ in range(500):
                try:
                    packet = os.read(self.fd, 2048)
                except BlockingIOError:
                    break
                way = self.inside[packet[15]]
                if free[way] - now < queue and chance() >= self.loss.value:
                    free[way] = max(free[way], now) + len(packet) / self.rates[way]
                    lines[way].append((free[way] + delay, packet))


class Grid(NetGrid):
    def server(self, role: str, name: str, token: tuple[str, ...] = (), options: tuple[str, ...] = ()) -> Host:
        host = Host(self, name, role)
        self.cubic(host)
        host.argv = [
            "tess",
            role,
            "--dir",
            str(host.dir),
            "--listen",
            host.address,
            "--advertise",
            host.address,
            *options,
            *self.token(host, *token),
        ]
        host.start()
        return host

    def cubic(self, host: Host) -> None:
        """Linux's usual congestion control, whatever this machine's is."""
        ip(
            f"route replace {HUB.rsplit('.', 1)[0]}.0/24 via {HUB} congctl {os.environ.get('TCP', 'cubic')}",
            pid=host.holder.pid,
        )

    def init(self) -> Host:
        first = super().init()
        self.cubic(first)
        return first

    def pilot(self, name: str, site: str, slots: int) -> Host:
        """A pilot with a host name of its own."""
        host, token = Host(self, name, "pilot"), self.work / f"{site}.token"
        self.cubic(host)
        if not token.exists():
            self.admin.ok("admin", "token", "issue", "site", site, "--save", token)
        host.argv = [
            "unshare",
            "-u",
            "sh",
            "-c",
            'hostname "$0"; exec "$@"',
            name,
            "tess",
            "pilot",
            "--dir",
            str(host.dir),
            "--join",
            f"@{token}",
            "--name",
            name,
            "--slots",
            str(slots),
            "--memory",
            "64GiB",
            "--disk",
            "32GiB",
            "--idle-exit",
            "0",
        ]
        host.start()
        return host

    def submit(self, *args: object) -> str:
        return self.admin.ok("submit", "--memory", "64MiB", "--disk", "8MiB", *args).text

    def counts(self, task: str) -> dict[str, int]:
        reply = self.admin.once("status", task, "--json", timeout=40)
        return {k: reply.rows()[0][k] for k in ("queued", "running", "committed", "failed")} if reply.code == 0 else {}

    def metrics(self, host: Host) -> dict[str, float]:
        try:
            connection = self.admin.connect(host.address, 5, host.role)
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
            connection.close()
        except OSError:
            return {}
        return {name: float(value) for name, value in re.findall(r"^([a-z]\S*) (\S+)$", text, re.M)}

    def say(self, *args: object, lines: int = 25) -> int:
        r = self.admin.once(*args, timeout=45)
        print(
            f"$ tess {' '.join(map(str, args))}   (exit {r.code})\n"
            + "\n".join((r.text + "\n" + r.err).strip().splitlines()[:lines]),
            flush=True,
        )
        return r.code

    def region(self, name: str) -> list[Host]:
        return [h for h in self.hosts if h.name.startswith(name)]

    def cut(self, name: str) -> list[str]:
        """Drops every packet between a region and the rest. Give the result to heal."""
        inside = self.region(name)
        return self.split(inside, [h for h in self.hosts if h not in inside])

    def start(self, regions: int = 1, twins: int = 2, matchmakers: int = 3) -> None:
        """All the servers, under a leader that is not the grid's first, since that lets no lease run out for a minute."""
        self.init()
        self.grow(matchmakers)
        self.rest(regions=regions, pilots=0, twins=twins)
        self.settle(90)
        (first := self.leader()).kill()
        first.start()
        self.settle(90)

    def attempts(self, task: str, job: int) -> list[dict]:
        return self.admin.ok("show", f"{task}.{job}", "--json").rows()[0]["jobs"][0]["attempts"]

    def each_relay(self, region: str, metric: str, least: float, patience: float = 120) -> None:
        relays = [h for h in self.region(region) if h.role == "relay"]
        until(
            lambda: all(self.metrics(r).get(f"tess_relay_{metric}", 0) >= least for r in relays),
            patience,
            f"{metric} is {least} at each relay",
        )

    def handouts(self, region: str) -> float:
        return sum(
            self.metrics(h).get("tess_relay_handouts_total", 0) for h in self.region(region) if h.role == "relay"
        )

    def stdout(self, task: str, job: int = 0) -> str:
        return self.admin.ok("logs", f"{task}.{job}").text

    def story(self, task: str, job: int = 0) -> None:
        print(
            "\n".join(
                line
                for line in self.admin.ok("show", f"{task}.{job}").text.splitlines()
                if re.match(r"JOB|\d+\.\d+ ", line)
            ),
            flush=True,
        )


class Crowd:
    """Many simulated pilots of site s0. It is built from testdata/crowd.go, in the checkout that is the working folder, unless CROWD names a build."""

    def __init__(self, grid: Grid, *options: object) -> None:
        program = os.environ.get("CROWD") or str(grid.work / "crowd")
        if not os.environ.get("CROWD"):
            (grid.work / "overlay.json").write_text(
                json.dumps(
                    {
                        "Replace": {
                            "internal/bench/crowd/main.go": str(Path(__file__).resolve().parent / "testdata/crowd.go")
                        }
                    }
                )
            )
            subprocess.run(
                ["go", "build", "-overlay", grid.work / "overlay.json", "-o", program, "./internal/bench/crowd"],
                check=True,
            )
        grid.admin.ok("admin", "token", "issue", "site", "s0", "--save", grid.work / "crowd.token")
        self.host, self.totals = Host(grid, "r0crowd", "pilot"), collections.Counter()
        grid.cubic(self.host)
        self.host.child = subprocess.Popen(
            [
                "nsenter",
                "-t",
                str(self.host.holder.pid),
                "-n",
                program,
                "-join",
                f"@{grid.work}/crowd.token",
                *map(str, options),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self) -> None:
        for line in self.host.child.stdout:
            self.totals = collections.Counter(json.loads(line))

    def tell(self, verb: str, n: float) -> None:
        print(verb, n, file=self.host.child.stdin, flush=True)


def note(*words: object) -> None:
    print(f"{time.monotonic() - BEGAN:5.0f} s", *words, flush=True)


BEGAN = time.monotonic()
