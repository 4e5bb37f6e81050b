#!/usr/bin/env python3
"""An --auto-save job moves between two machines of a site with --network grid-only, which only DNS knows, and then asks for its
machine's name. Right: it resumes and commits. CONTROL=1 gives both one name. Needs root. Nothing is sent to the name server."""

from known_lib import *


def main():
    with small(pilots=0, lease="10s") as g, socket.create_server(("127.0.0.154", 53)):  # which never answers
        token = g.work / "site.token"
        g.admin.ok("admin", "token", "issue", "site", "r0-s0", "--save", token)
        (g.work / "hosts").write_text("127.0.0.1 localhost\n")
        (g.work / "resolv.conf").write_text("nameserver 127.0.0.154\n")
        binds = "".join(f"mount --bind {g.work}/{name} /etc/{name}; " for name in ("hosts", "resolv.conf"))

        def pilot(name, host):
            folder = g.dir / "nodes" / name
            argv = ["unshare", "-mu", "sh", "-ec", binds + f'hostname {host}; exec "$@"', "-", "tess", "pilot"]
            argv += ["--dir", str(folder), "--join", f"@{token}", "--name", name, "--network", "grid-only"]
            g.nodes.append(node := Node(name, "pilot", "", 0, "", folder, argv))
            node.start()
            return node

        first = pilot("a", "wn17")
        loop = "for i in $(seq 30); do echo $i; sleep 0.4; done; hostname -f"
        task = g.admin.ok("submit", "--auto-save", "--", "sh", "-c", loop).text
        until(lambda: "8" in g.admin.once("logs", f"{task}.0", "--stdout").text.split(), 60, "item 8")
        first.signal(signal.SIGTERM)
        first.child.wait()
        pilot("b", "wn17" if CONTROL else "wn18")
        code = g.admin.once("wait", task, "--timeout", "80s").code
        tries = attempts(g.admin, task)
        if not code and (tries[-1].get("usage") or {}).get("resumed_s"):
            passed("it was resumed")
        failed(f"wait exits {code}: {[(a.get('outcome'), a.get('reason')) for a in tries]}")


case(main)
