#!/usr/bin/env python3
"""A --reuse task waits. The token of the site that ran its first form is replaced and revoked, so it has nothing to reuse any more. Five leases later
the matchmakers are away, and the region starts its jobs afresh on a sound machine, where they save again and again. The matchmakers return.
Right (C35, P6): the jobs go on, or resume from their saves. CONTROL=1 revokes the token before the task is submitted."""

from regions_lib import *


def main():
    with small(slots=4) as g:
        a, desk, sound = g.admin, Desk(), g.role("pilot")[0]
        sound.kill()
        dataset(g, "d", 30 * 20, 10)
        a.ok("admin", "token", "issue", "site", "r0-s0", "--save", g.work / "old.token")
        old = add_pilot(g, "old", g.work / "old.token", "--slots", 4)
        script = f"{desk.curl}/say/step/$(basename {{input}}); sleep $({desk.curl}/wait/nap); md5sum < {{input}}"
        submit = [
            "submit",
            "--reuse",
            "--dataset",
            "d",
            "--files-per-job",
            20,
            "--estimate",
            "40s",
            "--",
            "sh",
            "-c",
            script,
        ]
        desk.open("nap", 0)
        a.ok("wait", a.ok(*submit).text, "--timeout", "90s")
        old.kill()
        sound.start()
        block(g, desk, 4)
        desk.open("nap", 2)
        desk.heard.clear()
        revoke = ["admin", "token", "revoke", (g.work / "old.token").read_text().strip()]
        if CONTROL:
            a.ok(*revoke)
        task = a.ok(*submit).text
        stocked(g, 4)
        if not CONTROL:
            a.ok(*revoke)
        time.sleep(15)
        for n in g.role("matchmaker"):
            n.kill()
        desk.open("free")
        until(lambda: len(desk.said("step")) >= 48, 60, "four jobs have run 12 steps each")
        for n in g.role("matchmaker"):
            n.start()
        time.sleep(10)
        desk.open("nap", 0)
        a.ok("wait", task, "--timeout", "90s")
        print(*history(a, task, 29), sep="\n")
        twice = sum(n > 1 for n in Counter(f for (f,) in desk.said("step")).values())
        text = f"{twice} steps that a sound machine had run and saved were run again"
        failed(text) if twice > 8 else passed(text)


case(main)
