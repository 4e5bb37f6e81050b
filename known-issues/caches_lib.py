"""What the cases of caches share, beside known_lib: disks that fail or hang, a mount that stands for a network's, and namespaces. Most need root."""

from known_lib import *

MODE = os.environ.get("MODE", "")


def apart():
    """Runs the script again with mounts of its own, and a network that has only loopback."""
    if not os.environ.get("CACHES_APART"):
        os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "CACHES_APART": "1"})
    fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH14x", b"lo", 0x41))


def sh(*words, **more):
    return subprocess.run([str(w) for w in words], check=True, capture_output=True, **more)


class Disk:
    """An ext4 on a file."""

    all = []

    def __init__(self, folder, size="400M"):
        self.dir, self.image = folder, Path(f"{folder}.ext4")
        folder.mkdir(exist_ok=True)
        sh("mkfs.ext4", "-q", "-m0", "-b4096", self.image, size)
        sh("mount", "-o", "loop", self.image, folder)
        (folder / "lost+found").rmdir()
        Disk.all.append(self)

    def mine(self):
        assert os.path.ismount(self.dir) and os.stat(self.dir).st_dev != os.stat(self.dir.parent).st_dev

    def fail(self):
        """Every use now gives EIO, as when ext4 or XFS shuts down over a dead device."""
        self.mine()
        fd = os.open(self.dir, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 0))
        os.close(fd)

    def hang(self):
        self.mine()
        sh("fsfreeze", "-f", self.dir)

    def thaw(self):
        subprocess.run(["fsfreeze", "-u", self.dir], capture_output=True)


class Far:
    """A FUSE view of a folder, which tess takes for a network's disk."""

    all = []

    def __init__(self, source, at):
        at.mkdir()
        self.dir, self.child = (
            at,
            subprocess.Popen(["bindfs", "-f", "-o", "allow_other,attr_timeout=0,entry_timeout=0", source, at]),
        )
        Far.all.append(self)
        until(lambda: os.path.ismount(at), 10, "bindfs mounts")


@contextmanager
def bench(*options, **shape):
    with small(*options, **shape) as g:
        g.work.chmod(0o755)
        try:
            yield g
        finally:
            for d in Disk.all:
                d.thaw()
            for f in Far.all:
                f.child.kill()
                f.child.wait()
            for n in g.nodes:
                n.kill()
            for d in Far.all + Disk.all:
                subprocess.run(["umount", "-l", d.dir], capture_output=True)


def pilots_up(g, n):
    time.sleep(1)
    until(lambda: sum(s["pilots"] for s in g.admin.ok("grid", "--json").rows()[0]["sites"]) == n, 30, f"{n} pilots")


def relaunch(pilot, *more):
    pilot.signal(signal.SIGINT)
    until(lambda: not pilot.alive(), 10)
    restart(pilot, *more)


def tell(client, *args):
    r = client.once(*args, timeout=60)
    print(
        f"$ tess {' '.join(map(str, args))}   (exit {r.code})\n{(r.text + chr(10) + r.err).strip()[:2500]}", flush=True
    )
    return r


def states(client, task):
    return dict(Counter(j["state"] for j in jobs(client, task)))


def dataset(g, name, files, size):
    (g.dir / "archive" / name).mkdir()
    sums = []
    for i in range(files):
        data = os.urandom(size)
        (g.dir / "archive" / name / f"f{i:04}").write_bytes(data)
        sums.append(md5(data))
    g.admin.ok("dataset", "add", name, name + "/")
    return sums


def metrics(g, node):
    c = g.admin.connect(node.address, 5, node.role)
    c.request("GET", "/metrics")
    return {k: float(v) for k, v in re.findall(r"^(tess_\w+) (\S+)$", c.getresponse().read().decode(), re.M)}


class Throttle(Proxy):
    """What the servers in `slow` send shares 60 kB/s."""

    def carry(self, near):
        try:
            with near:
                address = near.recv(4096).split()[1].decode()
                if address not in self.allowed or address in self.cut:
                    return
                host, port = address.split(":")
                with socket.create_connection((host, int(port))) as far:
                    near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                    while True:
                        for s in select.select([near, far], [], [])[0]:
                            slow = s is far and address in self.slow
                            if not (data := s.recv(3000 if slow else 1 << 18)):
                                return
                            if slow:
                                with self.link:
                                    self.carried += len(data)
                                    time.sleep(len(data) / 60e3)
                            (far if s is near else near).sendall(data)
        except (OSError, IndexError):
            pass
