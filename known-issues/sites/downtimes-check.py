#!/usr/bin/env python3
"""Right: no job runs on a host during its downtime or starts there during a drain, none loses a try, and work resumes by itself.

Jobs of four kinds report their host five times a second. With FAULT=cut the matchmakers are stopped from before the jobs
should move until the downtime is over, and with FAULT=leader the leader is killed then.
"""

from site_lib import *

FAULT = os.environ.get("FAULT", "")
beats = []


def main():
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 0))

    def listen():
        while True:
            words = server.recv(99).decode().split()
            beats.append((time.time(), *words))

    threading.Thread(target=listen, daemon=True).start()
    Path("beat.py").write_text(f"""
import os, signal, socket, sys, time
kind, ticks, stop = sys.argv[1], int(sys.argv[2]), []
if kind == 'checkpoint': signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
for i in range(int(open('state').read()) if os.path.exists('state') else 0, ticks):
    if stop: open('state', 'w').write(str(i)); sys.exit(85)
    with socket.socket(type=socket.SOCK_DGRAM) as s: s.sendto(f'{{socket.gethostname()}} {{kind}} {{i}}'.encode(), ('127.0.0.1', {server.getsockname()[1]}))
    time.sleep(0.2)
""")
    up()
    pilot("wn17.example.org", "--slots", 8)
    beat = ["--send", "beat.py", "--", "python3", "beat.py"]
    tasks = [
        cli("submit", *beat, "plain", 150),
        cli("submit", "--checkpoint", "state", *beat, "checkpoint", 150),
        cli("submit", "--slices", 30, "--keep-steps", *beat, "steps", 10, "{slice}"),
        cli("submit", "--count", 60, *beat, "short", 10),
    ]
    until(lambda: len({b[2] for b in beats}) == 4, 30, "all kinds run")
    begins = time.time() + 16
    cli("admin", "site", "drain", "a", "--join", "@a.token", "--host", "WN17", "--from", "+16s", "--until", "+26s")
    tasks.append(cli("submit", "--priority", 50, "--time", "1m", *beat, "timed", 10))
    time.sleep(4)
    leader = next(n["node"]["name"] for n in rows("grid")[0]["nodes"] if n.get("leader")) if FAULT == "leader" else None
    for node in nodes("matchmaker"):
        if FAULT == "cut" or node["name"] == leader:
            signal_node(node, signal.SIGSTOP if FAULT == "cut" else signal.SIGKILL)
    time.sleep(begins + 10 - time.time())
    for node in nodes("matchmaker") * (FAULT == "cut"):
        signal_node(node, signal.SIGCONT)
    codes = [wait(t, 120) for t in tasks]
    during = sorted({b[2] for b in beats if begins + 0.5 < b[0] < begins + 9.5})
    early = [b for b in beats if b[2] == "timed" and b[0] < begins]
    outcomes = sorted({a["outcome"] for t in tasks[:3] for a in attempts(t)})
    judge(
        not during and not early and not any(codes) and "failed" not in outcomes,
        f"ran in the downtime: {during}; the job with --time ran early: {bool(early)}; exits {codes}; outcomes {outcomes}",
    )


case(main)
