"""Helpers for the cases about steps, pieces and saves. Needs common.py beside it, and tess on PATH."""

import contextlib

from common import *

CONTROL = os.environ.get("CONTROL") == "1"


class Broken(Exception):
    """The case could not be set up."""


def verdict(case):
    """Runs case(), which returns (right, text), and ends with the verdict as the last line."""
    try:
        right, text = case()
    except BaseException:
        traceback.print_exc(file=sys.stdout)
        print("ERROR: the script stopped early")
        sys.exit(2)
    print(("PASS: " if right else "FAIL: ") + text)
    sys.exit(0 if right else 3)


def until(test, seconds, what=None, every=0.1):
    """Returns test()'s first true value. With `what`, running out of time breaks the case."""
    deadline = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > deadline:
            if what:
                raise Broken(f"no {what} within {seconds} s")
            return value
        time.sleep(every)
    return value


def option(node, name, value):
    """Sets one option of a node that is not running."""
    if name in node.argv:
        node.argv[node.argv.index(name) + 1] = str(value)
    else:
        node.argv += [name, str(value)]


def relaunch(node, **options):
    """Stops a pilot in good order, and starts it with other options."""
    node.signal(signal.SIGINT)
    until(lambda: not node.alive(), 10)
    node.kill()
    for name, value in options.items():
        option(node, "--" + name.replace("_", "-"), value)
    node.start()


def pilots_up(g, n):
    until(lambda: sum(s["pilots"] for s in g.admin.ok("grid", "--json").rows()[0]["sites"]) == n, 30, f"{n} pilots")


def attempts(client, job):
    return client.ok("show", job, "--json").rows()[-1]["jobs"][0]["attempts"]
