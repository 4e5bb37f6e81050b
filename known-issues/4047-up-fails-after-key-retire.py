#!/usr/bin/env python3
"""On a grid of `tess up`, the admin rotates and retires the key with the manual's three commands, and runs `tess down`.
Right: `tess up` brings the grid back. HOW=revoke revokes the site's token instead. CONTROL=1 only rotates."""

from known_lib import *


def main():
    with small() as g:
        a, config = g.admin, g.work / "admin.yaml"
        a.ok("admin", "key", "rotate")
        a.ok("admin", "token", "issue", "admin", "admin", "--save", config)
        if not CONTROL and os.environ.get("HOW") == "revoke":
            a.ok("admin", "token", "revoke", f"@{g.dir}/join/r0-s0.site")
        elif not CONTROL:
            until(lambda: a.once("admin", "key", "retire", "--config", config).code == 0, 30, "the key is retired")
        a.ok("down", "--dir", g.dir)
        try:
            up = show(a, "up", "--dir", g.dir, "--detach")
        finally:
            a.once("down", "--dir", g.dir)
        failed(f"`tess up` exits {up.code}: {up.err}") if up.code else passed("the grid came back")


case(main)
