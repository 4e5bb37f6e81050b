#!/usr/bin/env python3
"""Two pilots of one account have --dir SCRATCH/1/a and SCRATCH/2/b, and --mount SCRATCH. SCRATCH/2 holds a file. Pilot b starts while Bob's job runs on a.
Right: that job cannot read Alice's private job on b. CONTROL=1 starts b before Bob's job. Needs root, to become nobody."""

from known_lib import *


def main():
    with small(pilots=0) as g:
        desk, scratch, marker = Desk(), g.work / "scratch", "MARKER-" + os.urandom(8).hex()
        g.work.chmod(0o755), (scratch / "2").mkdir(parents=True), (scratch / "2/notes").touch()
        shutil.copy(next((g.dir / "join").glob("*.site")), token := g.work / "site.token")
        for path in scratch, scratch / "2", token:
            os.chown(path, 65534, 65534)
        alice, bob = g.user("alice"), g.user("bob")

        def start(name, folder, user, script):
            argv = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", shutil.which("tess"), "pilot"]
            argv += ["--dir", str(scratch / folder / name), "--join", f"@{token}", "--name", name, "--tag", name]
            g.nodes.append(Node(name, "pilot", "", 0, "", g.dir / "nodes" / name, [*argv, "--mount", str(scratch)]))
            g.nodes[-1].start()
            task = user.ok("submit", "--private", "--require", name, "--", "sh", "-c", script).text
            until(lambda: desk.waiting(name), 60, f"a job runs on {name}")
            return task

        def write():
            start("b", "2", alice, f"echo {marker} >secret.txt; {desk.curl}/wait/b")

        if CONTROL:
            write()
        task = start("a", "1", bob, f"{desk.curl}/wait/a; find {scratch} -name secret.txt -exec cat {{}} +; true")
        if not CONTROL:
            write()
        desk.open("a"), bob.ok("wait", task)
        if marker in bob.ok("logs", f"{task}.0").text:
            failed("Bob's job read a file of Alice's private job on the other pilot")
        passed("Bob's job saw nothing")


case(main)
