#!/usr/bin/env python3
"""A site is drained while a job runs there (HOW=move: is moved to another region). Its region's relays are then retired
by the guide: drain, check, remove. Right: the check or the removal refuses while the job runs, or the job finishes in
its first attempt. CONTROL=1 leaves one relay."""

from operator_lib import *


def case():
    with grid("--regions", 2, "--pilots", 1, "--caches", 1, "--lease", "5s") as g:
        a = g.admin
        a.ok("admin", "site", "drain", "r1-s0")
        task = a.ok("submit", "--", "sh", "-c", '[ "$TESS_ATTEMPT" = 1 ] && sleep 35; echo $TESS_ATTEMPT').text
        assert until(lambda: "running" in a.ok("jobs", task).text, 40)
        a.ok("admin", "site", "resume", "r1-s0")
        if os.environ.get("HOW") == "move":
            layout = a.ok("admin", "layout").text.replace("[r0-s0]", "[other]").replace("[r1-s0]", "[r1-s0, r0-s0]")
            (g.work / "grid.yaml").write_text(layout + "\n")
            a.ok("admin", "apply", g.work / "grid.yaml")
        else:
            a.ok("admin", "site", "drain", "r0-s0")
        for relay in ["r0-relay-0"] if CONTROL else ["r0-relay-0", "r0-relay-1"]:
            a.ok("admin", "node", "drain", relay)
            time.sleep(2)
            if not check(g, 10)[0] or a.once("admin", "node", "remove", relay).code:
                return "it was refused"
        assert "running" in a.ok("jobs", task).text
        a.ok("wait", task, "--timeout", "90s")
        if a.ok("logs", task, "--stdout").text != "1":
            raise Bug(f"every check passed, and the running job was lost: {a.ok('show', task + '.0').text[-400:]}")
        return "the job finished in its first attempt"


main(case)
