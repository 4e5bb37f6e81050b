#!/usr/bin/env python3
"""A task with --reuse and --image changes folder into a site's `current` by a link in its image.
The site then points current elsewhere. Right: the same task gives the new answer. CONTROL=1 uses the site's name. Needs apptainer."""

from known_lib import *

BUILD = """
mkdir -p tree/bin tree/etc; ln -s $0/current tree/etc/calib
for tool in /usr/bin/sh /usr/bin/cat /usr/bin/tee; do
    cp -L $tool tree/bin/; cp -L --parents $(ldd $tool | grep -o '/[^ ]*') tree
done
HOME=$PWD apptainer --silent build image.sif tree; cd $0; mkdir a b; echo a >a/c; echo b >b/c
"""


def main():
    prefix = Path(shutil.which("apptainer")).resolve().parents[1]
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as site,
        small("--mount", site, "--mount", prefix, lease="10s") as g,
    ):
        os.chmod(site, 0o755)
        subprocess.run(["sh", "-ec", BUILD, site], cwd=g.work, check=True)
        words = "--reuse", "--image", g.work / "image.sif", "--output", "x", "--", "sh", "-c"
        way = site + "/current" if CONTROL else "/etc/calib"
        answers = []
        for version in "ab":
            subprocess.run(["ln", "-sfn", version, site + "/current"], check=True)
            time.sleep(1)
            answers.append(run(g.admin, *words, f"(cd {way}; cat c) | tee x")[2][0])
        (passed if answers == ["a", "b"] else failed)(f"the answers are {answers}")


case(main)
