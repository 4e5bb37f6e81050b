#!/usr/bin/env python3
"""0.7.0 ($TESS_07) has delivered to a folder destination. The grid is upgraded, and comes back before that disk is mounted.
Right: the next delivery waits for the disk, and its outputs can be fetched afterwards. CONTROL=1 leaves it mounted."""

import filecmp

from remote_lib import *


def case():
    new, path = shutil.which("tess"), os.environ["PATH"]
    os.environ["PATH"] = os.path.dirname(os.environ["TESS_07"]) + ":" + path
    with small_grid("--cache-size", "64MB", lease="6s") as g:
        os.environ["PATH"] = path
        real, top = disk(g, "lustre"), disk(g, "results")

        def deliver(folder):
            task = g.admin.ok(
                "submit",
                "--count",
                2,
                "--deliver",
                f"d:{folder}",
                "--drop-copies",
                "--",
                "sh",
                "-c",
                "echo {job} >skim",
            ).text
            return task, show(g.admin, "wait", task, "--timeout", "20s").code

        subprocess.run(["mount", "--bind", real, top], check=True)
        try:
            destinations(g, dict(name="d", url=str(top), durable=True))
            assert deliver("before")[1] == 0
            for node in g.nodes:
                assert filecmp.cmp(node.argv[0], os.environ["TESS_07"]), node.argv
                node.kill()
            if not CONTROL:
                subprocess.run(["umount", top], check=True)
            for node in g.nodes:
                node.argv[0] = new
                node.start()
            g.settle()
            task, code = deliver("after")
            time.sleep(8)
            if not CONTROL:
                subprocess.run(["mount", "--bind", real, top], check=True)
            later = deliver("later")[1]
            got = show(g.admin, "get", task, g.work / "got")
        finally:
            subprocess.run(["umount", "-l", top])
        if code == 0 and got.code:
            failed(
                f"wait exited 0, and get fails: {got.err[-200:]}; with the disk mounted, the next wait exits {later}"
            )
        passed("the outputs are at the destination")


private()
main(case)
