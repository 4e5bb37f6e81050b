#!/usr/bin/env python3
"""A site whose pilot goes through a gateway is moved to another region while a job runs. The two relays of its first region are then
restarted, one at a time. Right: the job finishes in its first attempt, and the pilot leaves
(operating.md). CONTROL=1 leaves the site where it is. HOW=quiet restarts no relay."""

from operator_lib import *


def case():
    with grid("--regions", 2, "--pilots", 1, "--caches", 1, "--lease", "10s") as g:
        a, pilot, edge = g.admin, node(g, "r0-pilot-0"), free_address(g)
        os.environ["XDG_CACHE_HOME"] = str(g.work / "cache")
        argv = [NEW, "gateway", "--join", f"@{g.dir}/join/r0-s0.site", "--listen", edge]
        g.nodes.append(Node("gateway", "gateway", "r0", 0, edge, g.dir / "nodes/gateway", argv))
        g.nodes[-1].start()
        stop(pilot)
        pilot.argv += ["--proxy", f"http://{edge}"]
        pilot.start()
        program = '[ "$TESS_ATTEMPT" = 1 ] && sleep 45; echo $TESS_ATTEMPT'
        task = a.ok("submit", "--site", "r0-s0", "--", "sh", "-c", program).text
        assert until(lambda: "running" in a.ok("jobs", task).text, 40)
        layout = a.ok("admin", "layout").text.replace("[r0-s0]", "[other]").replace("[r1-s0]", "[r1-s0, r0-s0]")
        (g.work / "grid.yaml").write_text(layout + "\n")
        CONTROL or a.ok("admin", "apply", g.work / "grid.yaml")
        time.sleep(12)  # the gateway asks for the servers every 5 s
        for name in [] if os.environ.get("HOW") == "quiet" else ["r0-relay-0", "r0-relay-1"]:
            upgrade(node(g, name))
            time.sleep(2)
            assert check(g)[0]
        if a.once("wait", task, "--timeout", "50s").code or a.ok("logs", task, "--stdout").text != "1":
            shown = a.ok("show", task + ".0").text[-300:]
            raise Bug(f"the job was lost: {shown}; the pilot runs on: {pilot.alive()}; {log_of(g, pilot)[-500:]}")
        return "the job finished in its first attempt"


main(case)
