#!/usr/bin/env python3
"""A job enters a site's folder, covers that with a mount of its own, and reads a file by a relative name. The site then changes the file.
Right: with --reuse the job runs again. CONTROL=1 mounts elsewhere."""

from known_lib import *


def main():
    with tempfile.TemporaryDirectory() as site, small("--mount", site, lease="6s") as g:
        Path(site).chmod(0o755)
        (calib := Path(site, "v1/calib")).parent.mkdir()
        script = f"cd {site}/v1; mount -t tmpfs none {'$0' if CONTROL else site}; cat calib"
        said = []
        for text in "12":
            calib.write_text(text)
            time.sleep(1.2)
            command = "sh", "-ec", 'mkdir m; unshare -rm sh -ec "$0" $PWD/m', script
            said.append(run(g.admin, "--reuse", "--count=1", "--", *command)[2][0])
        passed("it ran again") if said == ["1", "2"] else failed(f"the file had 1 and then 2, and the jobs said {said}")


case(main)
