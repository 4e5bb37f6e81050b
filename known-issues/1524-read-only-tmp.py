#!/usr/bin/env python3
"""Two pilots of one account have --dir SCRATCH/1/a and SCRATCH/2/b, --mount SCRATCH, and a read-only /tmp.
Right: Bob's job on a cannot read Alice's private job on b. CONTROL=1 leaves /tmp writable. Needs root, to mount and to become nobody."""

from known_lib import *


def main():
    with small(pilots=0) as g:
        desk, scratch, marker = Desk(), g.work / "scratch", "MARKER-" + os.urandom(8).hex()
        g.work.chmod(0o755), scratch.mkdir()
        shutil.copy(next((g.dir / "join").glob("*.site")), token := g.work / "site.token")
        for path in scratch, token:
            os.chown(path, 65534, 65534)
        alice, bob = g.user("alice"), g.user("bob")

        def start(name, folder, user, script):
            argv = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", shutil.which("tess"), "pilot"]
            if not CONTROL:
                lock = 'mount --bind "$0" "$0" && mount --rbind /tmp /tmp && mount -o remount,bind,ro /tmp && exec "$@"'
                argv = ["unshare", "-m", "sh", "-c", lock, str(g.work), *argv]
            argv += ["--dir", str(scratch / folder / name), "--join", f"@{token}", "--name", name, "--tag", name]
            g.nodes.append(Node(name, "pilot", "", 0, "", g.dir / "nodes" / name, [*argv, "--mount", str(scratch)]))
            g.nodes[-1].start()
            task = user.ok("submit", "--private", "--require", name, "--", "sh", "-c", script).text
            until(lambda: desk.waiting(name), 60, f"a job runs on {name}")
            return task

        start("b", "2", alice, f"echo {marker} >secret.txt; {desk.curl}/wait/b")
        task = start("a", "1", bob, f"{desk.curl}/wait/a; find {scratch} -name secret.txt -exec cat {{}} +; true")
        desk.open("a"), bob.ok("wait", task)
        if marker in bob.ok("logs", f"{task}.0").text:
            failed("Bob's job read a file of Alice's private job on the other pilot")
        passed("Bob's job saw nothing")


case(main)
