#!/usr/bin/env python3
"""`tess rm --state failed` lists a task and asks. Before the answer, a retry from another window makes the task done.
Right: the task, which is no longer failed, keeps its outputs. CONTROL=1 has the retry end before the command starts."""

import pty

from known_lib import *


def main():
    with small() as g:
        a, program = g.admin, g.work / "fit.sh"
        program.write_text("exit $1")
        task = run(a, "--count", 2, "--send", program, "--", "sh", "fit.sh", "{job}")[0]
        program.write_text("echo fitted")

        def mend():
            a.ok("retry", task, "--send", program)
            a.ok("wait", task)

        if CONTROL:
            mend()
        ours, theirs = pty.openpty()
        env = {**os.environ, "TESS_CONFIG": str(a.config)}
        rm = subprocess.Popen(["tess", "rm", "--state", "failed"], stdin=theirs, stdout=theirs, stderr=theirs, env=env)
        shown = b""
        while b"[y/N]" not in shown and b"No task" not in shown:
            select.select([ours], [], [], 20)[0] or broken(f"no question: {shown}")
            shown += os.read(ours, 4096)
        print(shown.decode())
        if not CONTROL:
            mend()
            os.write(ours, b"y\n")
        rm.wait(40)
        if show(a, "get", task, g.work / "got").code:
            failed("a task that was done has been removed, with its outputs")
        passed("the task has stayed")


case(main)
