#!/usr/bin/env python3
"""Pilot a has --mount DATA. Pilot b of the same account worked in DATA/disk2/tess, and was killed. That disk now hangs (a FUSE
daemon that has stopped answering, like a hard NFS mount). Right: a's jobs, which never touch it, run, as on 0.5.0.
CONTROL=1 never starts b. Needs root, to mount and to be an account of its own."""

import ctypes

from known_lib import *

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
UID, libc = 3_000_000 + os.getpid(), ctypes.CDLL(None)


def main():
    with small(pilots=0) as g:
        home = g.work / "home"
        g.work.chmod(0o755), (disk := home / "data/disk2").mkdir(parents=True)
        shutil.copy(next((g.dir / "join").glob("*.site")), token := home / "token")
        subprocess.run(["chown", "-R", f"{UID}:{UID}", home], check=True)

        def start(name, folder, *more):
            argv = ["setpriv", f"--reuid={UID}", f"--regid={UID}", "--clear-groups", shutil.which("tess"), "pilot"]
            argv += ["--dir", folder, "--join", f"@{token}", "--name", name, "--tag", name, "--slots", 1, *more]
            g.nodes.append(node := Node(name, "pilot", "", 0, "", g.dir / "nodes" / name, [*map(str, argv)]))
            node.start()
            if run(g.admin, "--require", name, "--", "true")[1]:
                broken(log_of(g, node))
            return node

        fuse = os.open("/dev/fuse", os.O_RDWR)
        try:
            start("a", home / "local/a", "--mount", disk.parent)
            CONTROL or start("b", disk / "tess").kill()
            options = f"fd={fuse},rootmode=40000,user_id=0,group_id=0,allow_other".encode()
            if libc.mount(b"hung", bytes(disk), b"fuse", 0, options):
                broken("cannot mount")
            for name in "alice", "bob":  # the first may have the spare sandbox
                task, code, _ = run(g.user(name), "--", "true", timeout="30s")
                if code:
                    failed("no job ran in 30 s: " + g.admin.once("why", task).text)
            passed("the jobs ran")
        finally:
            os.close(fuse), libc.umount2(bytes(disk), 2)
            for node in g.role("pilot"):
                node.kill()
            shutil.rmtree(f"/tmp/tess-roster-{UID}", ignore_errors=True)


case(main)
