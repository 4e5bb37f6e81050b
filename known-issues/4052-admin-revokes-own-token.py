#!/usr/bin/env python3
"""The admin renews client.yaml as the install page says, and later revokes the one token that `token list` shows.
Right: that is refused, as banning oneself or retiring one's own key is. CONTROL=1 revokes another admin's token."""

from known_lib import *


def main():
    with small(pilots=0) as g:
        a = g.admin
        issued = a.ok(
            "admin", "token", "issue", "admin", "admin", "--save", g.work / "other.yaml" if CONTROL else a.config
        )
        show(a, "admin", "token", "revoke", re.search(r"is (\w{12})\.", issued.err)[1])
        if show(a, "admin", "token", "list").code:
            failed("the only admin is locked out")
        passed("the admin still has access")


case(main)
