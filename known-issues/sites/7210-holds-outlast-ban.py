#!/usr/bin/env python3
"""Right: once an admin has banned a user and cancelled their tasks, the user keeps no slot from others.

Alice's task holds both slots of the grid for an hour, as a pool with idle="1h" does. She is banned, and has no task left.
Bob then submits `true`. With CONTROL=1 her task holds no slot.
"""

from site_lib import *


def main():
    up()
    user("alice"), user("bob")
    pilot("h1", "--slots", 2)
    task = cli(
        "submit",
        "--count",
        2,
        *(() if CONTROL else ("--hold-slots", 2, "--hold-for", "1h")),
        "--wait",
        "--",
        "sleep",
        3,
        user="alice",
    )
    cli("admin", "ban", "alice")
    show("cancel", task), show("rm", task, "--yes")
    plain = cli("submit", "--", "true", user="bob")
    code = wait(plain, 60)
    show("why", plain, user="bob"), show("grid", "--check")
    judge(code == 0, f"15 leases after the ban, Bob's job is {states(plain)[0]} on an idle grid")


case(main)
