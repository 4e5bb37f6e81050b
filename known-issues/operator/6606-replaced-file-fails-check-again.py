#!/usr/bin/env python3
"""Right: after an origin's disk is replaced, `tess grid --check` comes to pass and stays so, though a file was once replaced in place
and added again. Known issue 5283 allows it to fail for a day, which is 1,440 leases; this looks past that, with a lease of 0.2 s.
It takes about nine minutes. CONTROL=1: the file is not replaced."""

from install_lib import *


def case():
    with installed() as g:
        file = g.dir / "archive" / "f"
        for text in ("old\n", "old\n" if CONTROL else "new\n"):
            time.sleep(2.5)
            file.write_text(text)
            g.admin.ok("dataset", "add", "d", "f")
            run(g.admin, "--dataset", "d", "--", "cat", "{input}")
        stop(node(g, "pilot-1"))
        apply(g, lease="200ms")
        origin = node(g, "origin-1")
        origin.kill()
        origin.wipe()
        origin.start()
        began, seen = time.monotonic(), []
        while (leases := (time.monotonic() - began) / 0.2) < 2400:
            seen.append((leases, "bad replicas" in g.admin.once("grid", "--check").text))
            time.sleep(3)
        late = [bad for leases, bad in seen if leases > 1500]
        print(
            "set aside",
            log_of(g, origin).count("set a replica aside"),
            "times;",
            "".join("x" if bad else "." for _, bad in seen),
        )
        if any(late):
            raise Bug(f"{sum(late)} of {len(late)} checks after the first day still name the replaced file")
        return "the check does not name the file after a day"


main(case)
