#!/usr/bin/env python3
"""Right: if `token list` shows a site's token under the new key and `key retire` passes, the site's machines can still join (5528).

Two machines have a copy each of the site's token. One is off during the rotation. With CONTROL=1 both are on.
"""

from site_lib import *


def main():
    up()
    shutil.copy("a.token", "copy.token")
    pilot("h1", "--slots", 1)
    second = pilot("h2", "--slots", 1, token="copy.token")

    def off():
        second.terminate(), second.wait(), os.remove("h2.log")

    CONTROL or off()
    cli("admin", "key", "rotate")
    cli("admin", "token", "issue", "admin", "admin", "--save", "admin.yaml")
    time.sleep(5)
    until(lambda: cli("admin", "key", "retire", user="admin", check=False).returncode == 0, 60, "the key is retired")
    listed = next(
        line.split()[-2:]
        for line in cli("admin", "token", "list", user="admin").splitlines()
        if line.split()[1:3] == ["site", "a"]
    )
    CONTROL and off()
    try:
        pilot("h2", "--slots", 1, token="copy.token")
    except RuntimeError as error:
        judge(listed != ["2", "valid"], f"the list shows {listed}, and {error}")
    judge(True, "the second machine joins again")


case(main)
