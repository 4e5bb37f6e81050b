#!/usr/bin/env python3
"""Right: `tess grid` shows stores as up while they take a crowd's uploads, under a new leader too (S1).

20,000 clients each upload 10 kB to three stores that share two cores, and the leader is killed and restarted 5 s later.
Needs Go, to build testdata/crowd.go. It depends on load. CONTROL=1 leaves the leader alone."""

from stores_lib import *


def case():
    with Grid(lease="60s") as g:
        here, crowd = Path(__file__).resolve().parent, g.work / "crowd"
        subprocess.run(["go", "build", "-o", crowd, "testdata/crowd.go"], cwd=here, check=True)
        g.configure(copies=3)
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
        for store in g.role("store"):
            store.stop()
            store.start(before=["taskset", "-c", cores])
        time.sleep(3)
        g.settle()
        leader = g[re.search(r"^(matchmaker-\d) .* leader ", g.ok("grid"), re.M)[1]]
        text = (g.dir / "client.yaml").read_text()
        pem = re.findall(r"-----BEGIN CERT.*?END CERTIFICATE-----", text, re.S)[0]
        env = {
            **os.environ,
            "GOMAXPROCS": "2",
            "MM": " ".join(re.findall(r"^\s+- (\S+:\d+)$", text, re.M)),
            "TOKEN": re.findall(r"^token: (\S+)$", text, re.M)[0],
            "CA": re.sub(r"^ +", "", pem, flags=re.M),
        }
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "env": env}
        senders = [subprocess.Popen([crowd, "-n", "5000", "-id", str(i), "-limit", "60s"], **pipes) for i in range(4)]
        try:
            need(all(p.stdout.readline() == "ready\n" for p in senders), "the crowd has no reservations")
            for p in senders:
                print(file=p.stdin, flush=True)
            time.sleep(5)
            if not CONTROL:
                leader.kill()
                leader.start()
            time.sleep(5)
            looks = []
            while any(p.poll() is None for p in senders):
                nodes = json.loads(g.ok("grid", "--json"))["nodes"]
                looks.append([n["node"]["name"] for n in nodes if n["node"]["role"] == "store" and not n.get("up")])
                time.sleep(1)
            say([p.stdout.read().strip()[:60] for p in senders])
        finally:
            for p in senders:
                p.kill()
        if len(down := [names for names in looks if names]) > 1:
            raise Bug(f"{len(down)} of {len(looks)} looks showed working stores as down: {down}")
        return f"{len(down)} of {len(looks)} looks showed a store as down"


main(case)
