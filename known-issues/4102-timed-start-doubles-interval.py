#!/usr/bin/env python3
"""A --checkpoint program starts at once, and looks at its stop flag after each event. An event takes about one --save-every (3 s).
Right (P6): it is asked to save during each event, so no more than one is ever unsaved. CONTROL=1 looks at the flag before the first event too."""

from regions_lib import *


def main():
    with small() as g:
        a, desk = g.admin, Desk()
        program = ticker(desk, 18)
        program[-1] = program[-1].replace("sleep(0.2)", "sleep(3)")
        if CONTROL:
            program[-1] = program[-1].replace("while i <", "time.sleep(0.3)\nwhile i <")
        else:
            program[-1] = (
                program[-1].replace("while i <", "first = i\nwhile i <").replace("if stop:", "if stop and i > first:")
            )
        task = a.ok("submit", "--checkpoint", "state", "--save-every", "3s", "--discard-files", "--", *program).text
        a.ok("wait", task, "--timeout", "120s")
        ticks = starts(desk, 0)[0][1]
        text = f"the program's runs started at events {ticks}"
        failed(text) if max(y - x for x, y in zip(ticks, ticks[1:])) > 1 else passed(text)


case(main)
