#!/usr/bin/env python3
"""Right: when root's pilot renews a site's token, the account that owns the file, such as the factory's, can still use it.

It needs root. CONTROL=1 leaves out the change of key.
"""

from public_lib import *

ACCOUNT = 54321


def body():
    assert os.getuid() == 0, "this needs root"
    with grid() as g:
        token = g.folder("../etc") / "site.token"
        cli("admin", "token", "issue", "site", "r0-s0", "--region", "r0", "--save", token)
        os.chown(token, ACCOUNT, ACCOUNT)
        token.chmod(0o600)
        shutil.copy(shutil.which("tess"), "tess")
        before = token.read_text()

        def as_account():
            words = ["./tess", "admin", "site", "downtimes", "r0-s0", "--join", f"@{token}"]
            return subprocess.run(
                words, user=ACCOUNT, group=ACCOUNT, extra_groups=[], env={}, capture_output=True, text=True
            )

        assert as_account().returncode == 0, "the account can use the token at first"
        words = ["tess", "pilot", "--dir", g.work / "wn", "--join", f"@{token}", "--name", "wn", "--slots", "1"]
        pilot = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            time.sleep(3)
            if not CONTROL:
                cli("admin", "key", "rotate")
                until(lambda: token.read_text() != before, 90, "the pilot has renewed the token")
            done, owner = as_account(), token.stat().st_uid
        finally:
            pilot.kill()
            pilot.wait()
    judge(
        done.returncode == 0,
        f"the file's owner is {owner}, and the account's command exits {done.returncode} {done.stderr[-120:]}",
    )


case(body)
