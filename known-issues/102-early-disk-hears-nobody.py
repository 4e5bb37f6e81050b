#!/usr/bin/env python3
# The first matchmaker's disk was imaged before the others joined. It is put back, and starts while it is cut off from them.
# Its only token is one from before then too, and so is the user's.
# Right is: one rolled-back disk of five loses nothing. A submission is refused for now, or is known once the link is back.
# CONTROL=1 takes the image after all five have joined. Needs root, unshare, nsenter and ip.
import time

from history_lib import CONTROL, NetGrid, isolate, verdict


def main():
    with NetGrid() as g:
        first, image = g.init(), g.work / "image"
        if CONTROL:
            g.grow(5)
        ann = g.user("ann")
        first.copy_disk(image)
        g.grow(5)
        g.rest()
        g.settle()
        others = g.role("matchmaker")[1:]
        before = ann.ok("submit", "--name", "before", "--count", 3, "--wait", "--", "echo", "precious").text
        first.kill()
        first.put_disk(image)
        link = g.split([first], g.hosts)
        first.start()
        time.sleep(6)
        status, answer = ann.post(
            "Tasks/Submit", {"key": "k", "spec": {"name": "meanwhile", "count": 1, "program": {"command": ["true"]}}}
        )
        print(
            f"task {before} is from before; the submission got {status} {answer.get('task') or answer.get('message')}"
        )
        g.heal(link)
        for _ in range(15):
            time.sleep(1)
            if not first.alive():  # as a supervisor would
                print(first.log.read_text().splitlines()[-1])
                first.start()
        known = {str(t["task"]): t["name"] for t in g.at(ann, *others).ok("status", "--json").rows()}
        if known.get(before) != "before" or (status == 200 and known.get(answer["task"]) != "meanwhile"):
            return f"the submission was acknowledged as task {answer.get('task')}, and the grid now knows {known}"


isolate()
verdict(main)
