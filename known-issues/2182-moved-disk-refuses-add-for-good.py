#!/usr/bin/env python3
"""A folder with a mounted disk in it is renamed (`mv pool/new pool/2026`). No file is away.
Right: `dataset add d pool` works, at least with --skip-empty-folders or after doing what the refusal says.
CONTROL=1 mounts nothing. Needs root; it mounts a tmpfs in a mount namespace of its own."""

from known_lib import *


def main():
    if not os.environ.get("OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    with small() as g:
        a, pool = g.admin, g.dir / "archive/pool"
        (pool / "new/disk").mkdir(parents=True)
        CONTROL or subprocess.run(["mount", "-t", "tmpfs", "none", pool / "new/disk"], check=True)
        (pool / "new/disk/f").write_text("events")
        a.ok("dataset", "add", "d", "pool")
        (pool / "new").rename(pool / "2026")
        try:
            codes = [show(a, "dataset", "add", "d", "pool", *more).code for more in ([], ["--skip-empty-folders"])]
            (pool / "new").mkdir(), (pool / "new/keep").write_text("x")  # "put a file in it"
            codes.append(show(a, "dataset", "add", "d", "pool", "--skip-empty-folders").code)
        finally:
            CONTROL or subprocess.run(["umount", pool / "2026/disk"], check=True)
        (failed if all(codes) else passed)(f"the adds exit {codes}")


case(main)
