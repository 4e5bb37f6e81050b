#!/usr/bin/env python3
"""An admin links the name carol to Bob's account by a slip, and undoes it with `admin link bob bob` ("a second link undoes a first", trust.md).
Right: a later ban of bob leaves Carol's issued token alone, and a ban of carol leaves Bob alone. CONTROL=1 leaves the slip out."""

from sites_lib import *


def case():
    with site() as s:
        p, carol, wrong = Provider(s.work), s.grid.user("carol"), []
        p.serve(s)
        p.login(s, "bob.yaml", sub="bob")
        if not CONTROL:
            s.admin.ok("admin", "link", "carol", "bob")
        s.admin.ok("admin", "link", "bob", "bob")
        bob = p.login(s, "bob.yaml", sub="bob")[1]
        for name, other in ("bob", carol), ("carol", bob):
            other.ok("submit", "--", "true")
            s.admin.ok("admin", "ban", name), time.sleep(1)
            if (reply := other.once("submit", "--", "true")).code:
                wrong.append(f"after `ban {name}` the other got: {reply.err}")
            s.admin.ok("admin", "unban", name), time.sleep(1)
        if wrong:
            raise Bug("; ".join(wrong))
        return "each ban hit one person"


main(case)
