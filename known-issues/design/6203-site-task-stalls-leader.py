#!/usr/bin/env python3
"""Right: a task of one job with --site costs the leader's loop about what one without does, however large the site is.

tessbench (on PATH) keeps 40,000 simulated pilots of one site busy on real matchmakers and relays. Five tasks are submitted and cancelled,
and then five with --site. The leader's own metric gives its loop's time. With CONTROL=1 the second five have no --site either.
"""

from design_lib import *


def body():
    g = Grid.__new__(Grid)
    g.work, g.nodes = Path(tempfile.mkdtemp(prefix="d")), []
    g.dir, log = g.work / "g", g.work / "bench.log"
    g.config = g.dir / "client.yaml"
    options = [
        "--pilots",
        "40000",
        "--regions",
        "1",
        "--rate",
        "400",
        "--soak",
        "200s",
        "--duration",
        "3s",
        "--queued",
        "60000",
        "--connections",
        "50",
        "--users",
        "200",
    ]
    bench = subprocess.Popen(
        ["tessbench", "control", "--tess", shutil.which("tess"), "--dir", g.dir, *options],
        stdout=log.open("w"),
        stderr=subprocess.STDOUT,
    )
    with g:
        try:
            until(lambda: "soak" in log.read_text(), 120, "the pilots are busy")
            g.nodes = json.loads((g.dir / "processes.json").read_text())
            time.sleep(10)
            leader = g.leader()
            spent = lambda: float(re.search(r"^tess_\w*turn\w*_sum (\S+)", g.http(leader, "GET", "/metrics"), re.M)[1])

            def five(*more):
                before = spent()
                for _ in range(5):
                    task = g.ok("submit", "--count", 1, *more, "--", "true")
                    time.sleep(3)
                    g.once("cancel", task)
                    time.sleep(1)
                return spent() - before

            plain, sited = five(), five(*([] if CONTROL else ["--site", "r0-site"]))
        finally:
            bench.send_signal(signal.SIGINT)
            bench.wait()
        text = f"the leader's loop took {plain:.1f} s beside the first five tasks, and {sited:.1f} s beside the second"
        (bug if sited > 1.5 * plain + 1.5 else right)(text)


case(body)
