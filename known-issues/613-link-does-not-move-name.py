#!/usr/bin/env python3
# Right: `admin link NAME SUBJECT` "moves a name to another account, as after a change of provider" (trust.md), or else it is refused.
# With the default user_claim, the person logs in at the new provider and has their old private task.
# CONTROL=1: names come from preferred_username, which both providers give alike.
from sites_lib import *


def case():
    with site() as s:
        old, new = Provider(s.work), Provider(s.work)
        settings = {"user_claim": "preferred_username"} if CONTROL else {}
        old.serve(s, **settings)
        _, alice = old.login(s, "alice.yaml", sub="alice", preferred_username="alice")
        task = s.submit("--private", "--", "true", client=alice)
        new.serve(s, **settings)
        link = s.admin.once("admin", "link", "alice", "8f14e45f")
        if link.code != 0:
            return "refused: " + link.err
        reply, alice = new.login(s, "alice.yaml", sub="8f14e45f", preferred_username="alice")
        if not alice or (status := alice.once("status", task)).code != 0:
            raise Bug(
                f"link exited 0 ({link.text} {link.err}), but: {reply.err.splitlines()[-1]} {status.err if alice else ''}"
            )
        return "the name has moved"


main(case)
