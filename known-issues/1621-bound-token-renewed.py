#!/usr/bin/env python3
"""A pilot's token is one bind-mounted file (docker -v FILE, a Kubernetes subPath) in a folder that jobs see.
The host then renews its own copy by a rename. Right: jobs go on running. CONTROL=1 leaves the renewal out. Needs root, to mount."""

from known_lib import *

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def main():
    with small(pilots=0) as g:
        site, hosts = g.work / "site", g.work / "host.token"
        g.work.chmod(0o755), site.mkdir(), (site / "data").write_text("hello"), (token := site / "site.token").touch()
        shutil.copy(issued := next((g.dir / "join").glob("*.site")), hosts)
        subprocess.run(["mount", "--bind", hosts, token], check=True)
        try:
            pilot = add_pilot(g, "p", token, "--slots", 1, "--mount", site)
            if run(g.user("alice"), "--", "cat", site / "data", timeout="20s")[1]:
                broken("no job ran at first: " + log_of(g, pilot, 1))
            if not CONTROL:
                os.rename(shutil.copy(issued, g.work / "new.token"), hosts)
            for name in "bob", "carol":  # the first may have the spare sandbox
                task, code, _ = run(g.user(name), "--", "cat", site / "data", timeout="20s")
                if code:
                    failed(f"after the renewal: {g.admin.once('why', task).text} {log_of(g, pilot, 2)}")
            passed("jobs ran")
        finally:
            subprocess.run(["umount", "-l", token], check=False)


case(main)
