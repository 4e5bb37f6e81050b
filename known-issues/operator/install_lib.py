"""A grid that is installed by hand, as docs/operators/install.md says, with a loopback address for each machine."""

from grid_lib import *


class Installed:
    def __init__(
        self,
        work,
        program=NEW,
        stores=("central1", "central2", "central3"),
        matchmakers=3,
        settings="lease: 5s",
        more="",
        disks=0,
        slots=4,
    ):
        self.work, self.dir, self.program, self.nodes, self.hosts, self.disks = (
            work,
            work / "grid",
            program,
            [],
            0,
            disks,
        )
        for folder in ("nodes", "logs", "join", "archive"):
            (self.dir / folder).mkdir(parents=True)
        self.record, self.net = (
            Record(work / "history.jsonl"),
            f"127.{random.randrange(1, 250)}.{random.randrange(250)}",
        )
        self.plan = stores, matchmakers, settings, more, slots

    def host(self):
        self.hosts += 1
        return f"{self.net}.{self.hosts}"

    def __enter__(self):
        try:
            self.install(*self.plan)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for n in self.nodes:
            n.kill()

    def install(self, stores, matchmakers, settings, more, slots):
        address, first, config = self.host() + ":7440", self.dir / "nodes" / "matchmaker-0", self.dir / "client.yaml"
        subprocess.run(
            [self.program, "admin", "init", "--dir", first, "--address", address, "--save", config],
            check=True,
            capture_output=True,
        )
        self.start(
            Node(
                "matchmaker-0",
                "matchmaker",
                "",
                0,
                address,
                first,
                [self.program, "matchmaker", "--dir", str(first), "--listen", address],
            )
        )
        self.admin = Client("admin", config, self.record)
        (self.work / "grid.yaml").write_text(
            f"regions:\n  - {{name: r0, sites: [desy, kit]}}\n{more}\nsettings: {{{settings}}}\n"
        )
        self.admin.ok("admin", "apply", self.work / "grid.yaml")
        for i in range(1, matchmakers):
            self.add("matchmaker", f"matchmaker-{i}")
        if matchmakers > 2:
            healthy(self)
        self.renew_admin()
        for i, site in enumerate(stores, 1):
            self.add_store(f"store-{i}", site)
        self.add("origin", "origin-1", args=("--archive", self.dir / "archive"))
        for i in (1, 2):
            self.add("relay", f"relay-{i}", ("--region", "r0"))
            self.add("cache", f"cache-{i}", ("--region", "r0"), ("--size", "200MB"))
        if slots:
            self.add_pilot("pilot-1", slots)
        if matchmakers > 2:
            healthy(self)

    def start(self, n):
        self.nodes.append(n)
        n.start()
        return n

    def token(self, role, name, *issue):
        path = self.dir / "join" / f"{name}.token"
        path.unlink(missing_ok=True)
        self.admin.ok("admin", "token", "issue", role, name, *issue, "--save", path)
        return path

    def add(self, role, name, issue=(), args=()):
        port = 7440 + ["matchmaker", "relay", "cache", "origin", "store"].index(role)
        address, where = f"{self.host()}:{port}", self.dir / "nodes" / name
        argv = [
            self.program,
            role,
            "--dir",
            where,
            "--join",
            f"@{self.token(role, name, *issue)}",
            "--listen",
            address,
            *args,
        ]
        return self.start(Node(name, role, "", 0, address, where, list(map(str, argv))))

    def add_store(self, name, site, *args):
        region, _, site = site.rpartition("/")
        disks = [w for i in range(self.disks) for w in ("--disk", self.dir / "disks" / f"{name}-{i}")]
        for d in disks[1::2]:
            d.mkdir(parents=True)
        return self.add("store", name, ("--site", site, *(("--region", region) if region else ())), (*disks, *args))

    def add_pilot(self, name, slots, site="desy"):
        where, token = self.dir / "nodes" / name, self.token("site", site)
        token = token.rename(token.with_name(f"{name}.token"))
        argv = [
            self.program,
            "pilot",
            "--dir",
            where,
            "--join",
            f"@{token}",
            "--slots",
            slots,
            "--memory",
            "16GB",
            "--idle-exit",
            "0",
            "--notice",
            "5s",
        ]
        where.mkdir(exist_ok=True)
        return self.start(Node(name, "pilot", "", 0, "", where, list(map(str, argv))))

    def renew_admin(self):
        self.admin.ok("admin", "token", "issue", "admin", "admin", "--save", self.admin.config)
        self.admin = Client("admin", self.admin.config, self.record)

    role, user = Grid.role, Grid.user


@contextmanager
def installed(**options):
    work = Path(tempfile.mkdtemp(prefix="repro-"))
    work.chmod(0o755)
    try:
        with Installed(work, **options) as g:
            yield g
    finally:
        if not KEEP:
            shutil.rmtree(work, ignore_errors=True)
