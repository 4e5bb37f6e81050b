"""A whole grid made by hand, as docs/operating.md does, from any release. Each command names its own binary."""

from operator_lib import *


class Hand:
    def __init__(
        self,
        tess,
        matchmakers=3,
        lease="5s",
        regions=("eu",),
        caches=2,
        relays=2,
        pilots=1,
        slots=2,
        stores=3,
        settings="",
    ):
        self.work = self.dir = Path(tempfile.mkdtemp(prefix="hand-"))
        self.nodes, self.tess, self.port = [], tess, 7000
        self.host = "127.%d.%d.%d" % tuple(random.SystemRandom().randrange(2, 250) for _ in range(3))
        self.archive, self.config = self.work / "archive", self.work / "client.yaml"
        for d in ("logs", "nodes", "archive"):
            (self.work / d).mkdir()
        self.history = (self.work / "history.jsonl").open("a")
        self.shape = matchmakers, lease, regions, caches, relays, pilots, slots, stores, settings

    def address(self):
        self.port += 1
        return f"{self.host}:{self.port}"

    def __enter__(self):
        try:
            self.build(*self.shape)
        except BaseException:
            self.__exit__()
            raise
        return self

    def build(self, matchmakers, lease, regions, caches, relays, pilots, slots, stores, settings):
        a, d = self.address(), self.work / "nodes/matchmaker-0"
        self.ok("admin", "init", "--dir", d, "--address", a, "--save", self.config)
        self.run(
            Node("matchmaker-0", "matchmaker", "", 0, a, d, [self.tess, "matchmaker", "--dir", str(d), "--listen", a])
        )
        (self.work / "grid.yaml").write_text(
            "regions:\n"
            + "".join(f"  - {{name: {r}, sites: [{r}-site]}}\n" for r in regions)
            + f"settings:\n  lease: {lease}\n{settings}"
        )
        self.ok("admin", "apply", self.work / "grid.yaml")
        self.swap(self.nodes[0], self.tess)  # or it keeps the default lease's grace for a minute
        for i in range(1, matchmakers):
            self.add("matchmaker", f"matchmaker-{i}")
        assert until(lambda: len(re.findall("leader|follower", self.once("admin", "quorum").text)) >= matchmakers, 60)
        self.ok("admin", "token", "issue", "admin", "admin", "--save", self.config)
        for i in range(stores):
            self.add("store", f"store-{i}", ["--site", f"central{i}"])
        self.add("origin", "origin-0", [], ["--archive", self.archive])
        for r in regions:
            for i in range(relays):
                self.add("relay", f"{r}-relay-{i}", ["--region", r])
            for i in range(caches):
                self.add("cache", f"{r}-cache-{i}", ["--region", r], ["--size", "300MB"])
            self.ok("admin", "token", "issue", "site", f"{r}-site", "--save", self.work / f"{r}-site.token")
            for i in range(pilots):
                d = self.work / f"nodes/{r}-pilot-{i}"
                self.run(
                    Node(
                        d.name,
                        "pilot",
                        r,
                        0,
                        "",
                        d,
                        [
                            self.tess,
                            "pilot",
                            "--dir",
                            str(d),
                            "--join",
                            f"@{self.work}/{r}-site.token",
                            "--slots",
                            str(slots),
                            "--idle-exit",
                            "0",
                        ],
                    )
                )
        if matchmakers >= 3:
            passed, said = self.check()
            assert passed, said

    def run(self, n):
        self.nodes.append(n)
        n.start()
        return n

    def add(self, role, name, issue=(), args=()):
        token, a, d = self.work / f"{name}.token", self.address(), self.work / "nodes" / name
        self.ok("admin", "token", "issue", role, name, *issue, "--save", token)
        return self.run(
            Node(
                name,
                role,
                "",
                0,
                a,
                d,
                [self.tess, role, "--dir", str(d), "--join", f"@{token}", "--listen", a, *map(str, args)],
            )
        )

    def __exit__(self, *_):
        for n in self.nodes:
            n.kill()
        if os.environ.get("KEEP"):
            print("kept", self.work)
        else:
            shutil.rmtree(self.work, ignore_errors=True)

    def role(self, role):
        return [n for n in self.nodes if n.role == role]

    def once(self, *args, tess=None, config=None, timeout=200):
        words, t = [str(a) for a in args], time.time()
        try:
            p = subprocess.run(
                [tess or self.tess, *words],
                capture_output=True,
                timeout=timeout,
                cwd=self.work,
                stdin=subprocess.DEVNULL,
                env={**os.environ, "TESS_CONFIG": str(config or self.config)},
            )
            r = Reply(p.returncode, p.stdout, p.stderr.decode(errors="replace").strip())
        except subprocess.TimeoutExpired:
            r = Reply(-1, b"", f"hung for {timeout} s")
        print(
            json.dumps(
                [
                    time.strftime("%T", time.gmtime(t)),
                    round(time.time() - t, 1),
                    tess or self.tess,
                    words,
                    r.code,
                    r.out[:300].decode(errors="replace"),
                    r.err[-500:],
                ]
            ),
            file=self.history,
            flush=True,
        )
        return r

    def ok(self, *args, **kw):
        end = time.monotonic() + 90
        while (r := self.once(*args, **kw)).code == 75 and time.monotonic() < end:
            time.sleep(0.3)
        assert r.code == 0, f"tess {' '.join(map(str, args))[:200]} exited {r.code}: {r.text[-300:]} {r.err[-500:]}"
        return r

    def check(self, seconds=60, *more, **kw):
        end = time.monotonic() + seconds
        while (r := self.once("grid", "--check", *more, **kw)).code and time.monotonic() < end:
            time.sleep(0.4)
        return r.code == 0, (r.text + " " + r.err).strip()

    def leader(self):
        return node(self, self.ok("grid", "--json").rows()[0]["leader"])

    def swap(self, n, tess=NEW):
        stop(n, 40)
        n.argv[0] = tess
        n.start()
