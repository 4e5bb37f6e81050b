"""A grid in which every node has a network namespace of its own, joined by a router that can drop packets.

Needs root, unshare, nsenter and ip. Call isolate() first: it runs the script again in a new, empty network."""

from __future__ import annotations

import fcntl
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

from common import Client, Record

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

    def pilot(self, name: str, site: str, slots: int) -> Host:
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


def distant_proxy(delay: float, allowed: set[str]) -> str:
    """Starts an HTTP proxy to the allowed addresses that delays bytes by so many seconds each way, and returns its URL."""
    import queue
    import socket
    import threading

    server = socket.create_server(("127.0.0.1", 0))

    def spawn(f, *args):
        threading.Thread(target=f, args=args, daemon=True).start()

    def deliver(line, target):
        try:
            while True:
                due, data = line.get()
                time.sleep(max(0, due - time.monotonic()))
                if not data:
                    return target.shutdown(socket.SHUT_RDWR)
                target.sendall(data)
        except OSError:
            pass

    def carry(source, target):
        line, data = queue.Queue(), b"-"
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        spawn(deliver, line, target)
        while data:
            try:
                data = source.recv(1 << 18)
            except OSError:
                data = b""
            line.put((time.monotonic() + delay, data))

    def serve(caller):
        try:
            address = caller.recv(4096).split()[1].decode()
            if address not in allowed:
                return caller.close()
            callee = socket.create_connection(tuple(address.split(":")))
            caller.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
        except (OSError, IndexError):
            return caller.close()
        spawn(carry, callee, caller)
        carry(caller, callee)

    def accept():
        while True:
            spawn(serve, server.accept()[0])

    spawn(accept)
    return f"http://127.0.0.1:{server.getsockname()[1]}"
