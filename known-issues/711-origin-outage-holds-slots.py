#!/usr/bin/env python3
"""Two streaming jobs fill a grid's two slots, and the origin goes down. Another user then submits a job that needs no input.
Right: within 25 leases the stalled jobs give a slot up, and when the origin returns they commit. CONTROL=1 leaves the origin up.
HOW=expire sets max_wait to 20 leases: a sound job that stalls that long then fails, which is reported too."""

from known_lib import *


def main():
    with small() as g:
        a, desk, origin = g.admin, Desk(), g.role("origin")[0]
        if os.environ.get("HOW") == "expire":
            apply(g, max_wait="60s")
        (g.dir / "archive/run").mkdir()
        for i in range(2):
            (g.dir / f"archive/run/f{i}").write_bytes(os.urandom(30_000_000))
        a.ok("dataset", "add", "d", "run/")
        alice, bob = g.user("alice"), g.user("bob")
        task = alice.ok(
            "submit", "--dataset", "d", "--stream", "--", "sh", "-c", f"{desk.curl}/wait/go; curl -s {{input}} | md5sum"
        ).text
        until(lambda: desk.waiting("go") >= 2, 40, "both jobs run")
        print("fetched so far:", a.ok("grid", "--json").rows()[0]["regions"][0]["origin_bytes"])
        if not CONTROL:
            origin.kill()
        desk.open("go")
        other = bob.ok("submit", "--estimate", "1s", "--", "true").text
        code = bob.once("wait", other, "--timeout", "75s").code
        states = [(j["state"], j["attempts"], j["reason"]) for j in jobs(alice, task)]
        show(alice, "why", task)
        show(bob, "why", other)
        if not CONTROL:
            origin.start()
        end = alice.once("wait", task, "--timeout", "40s").code
        if code:
            failed(
                f"after 25 leases the stalled jobs still hold both slots {states}, and bob's job has not run; with the origin back their wait exits {end}"
            )
        failed(f"the stalled jobs did not commit: {states}") if end else passed(
            "bob's job ran, and the others committed"
        )


case(main)
