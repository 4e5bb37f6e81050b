#!/usr/bin/env python3
"""The servers and the pilots' program have been upgraded. The site's factory is still of release 0.9.0, which TESS_OLD names.
Right: it starts a pilot for a task with a friend, or `why` names the factory. CONTROL=1 upgrades the factory too."""

from known_lib import *


def main():
    with small(lease="10s") as g:
        os.chdir(g.work)
        Path("f.txt").write_text("1\n")
        g.admin.ok("dataset", "upload", "mc", "f.txt")
        site = attempts(g.admin, run(g.admin, "--", "true")[0])[0]["site"]
        g.role("pilot")[0].signal(signal.SIGTERM)
        until(lambda: not g.role("pilot")[0].alive(), 40, "the pilot has left")
        g.admin.ok("admin", "token", "issue", "site", site, "--save", "site.token")
        new = shutil.which("tess")
        pilot = f"cores: 1, notice: 3s, idle: 2s, scratch: {g.work}, program: {new}"
        Path("site.yaml").write_text(
            f'join: "@site.token"\nbackend: local\nmax_pilots: 1\ncycle: 500ms\npilot: {{{pilot}}}\n'
        )
        factory = subprocess.Popen([new if CONTROL else os.environ["TESS_OLD"], "factory", "--config", "site.yaml"])
        try:
            task, code, _ = run(g.admin, "--dataset", "mc", "--friend", "nn=mc", "--", "cat", "{input}", "{nn}")
            why = g.admin.ok("why", task).text
        finally:
            factory.terminate()
            factory.wait()
            time.sleep(5)  # its pilot leaves
        passed(why[:200]) if code == 0 or "factory" in why else failed(f"no pilot in 120 cycles: {why}")


case(main)
