#!/usr/bin/env python3
"""A cache's disk is full while the key is rotated and retired. It gets room again, and is later restarted.
Right: it rejoins, or `retire` has waited for it. CONTROL=1 does not fill the disk. Needs root."""

from known_lib import *
from operator_lib import stop


def main():
    with small(pilots=0) as g:
        a, cache = g.admin, g.role("cache")[0]

        def is_up():
            return any(n["node"]["name"] == cache.name and n["up"] for n in a.ok("grid", "--json").rows()[0]["nodes"])

        cache.kill()
        shutil.copytree(cache.dir, g.work / "copy")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", cache.dir], check=True)
        try:
            shutil.copytree(g.work / "copy", cache.dir, dirs_exist_ok=True)
            cache.start()
            time.sleep(3)
            g.settle()
            if not CONTROL:
                subprocess.run(["dd", "if=/dev/zero", f"of={cache.dir}/filler", "bs=4k"], capture_output=True)
            a.ok("admin", "key", "rotate")
            a.ok("admin", "token", "issue", "admin", "admin", "--save", a.config)
            until(lambda: a.once("admin", "key", "retire").code == 0, 20) or passed("`retire` waits")
            time.sleep(3)
            (cache.dir / "filler").unlink(missing_ok=True)
            time.sleep(10)  # over three leases with room
            stop(cache)
            until(lambda: not is_up(), 30, "the cache is seen to be down")
            cache.start()
            until(is_up, 15) or failed("the cache cannot rejoin: " + log_of(g, cache, 1))
            passed("the cache rejoined")
        finally:
            cache.kill()
            subprocess.run(["umount", cache.dir], check=True)


case(main)
