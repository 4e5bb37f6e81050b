"""What the cases of the matchmakers' group share, on top of operator_lib.py."""

from operator_lib import *

os.environ.setdefault("GOMAXPROCS", "2")
SMALL = ("--regions", 1, "--pilots", 1, "--caches", 1, "--lease", "6s")


def grow(g, size=5):
    """Adds matchmakers, and has the admin's client know them."""
    for i in range(len(g.role("matchmaker")), size):
        add_server(g, "matchmaker", f"matchmaker-{i}")
        assert until(lambda: states(g).get(f"matchmaker-{i}") == "follower", 40), "a new matchmaker did not join"
    passed, said = check(g)
    assert passed, said
    point(g.admin, [n.address for n in g.role("matchmaker")])


def point(client, addresses):
    """Rewrites the list of matchmakers in a client.yaml."""
    text = re.sub(
        r"^matchmakers:\n(\s+- \S+\n)+",
        "matchmakers:\n" + "".join(f"    - {a}\n" for a in addresses),
        client.config.read_text(),
        flags=re.M,
    )
    (fresh := client.config.with_suffix(".new")).write_text(text)
    fresh.replace(client.config)
    client.matchmakers = list(addresses)


def flag(n, name, value):
    n.argv[n.argv.index(name) + 1] = str(value)


def standing(g, n):
    """What one matchmaker says of itself, or {}."""
    status, answer = at(g.admin, n, "Quorum/Standing", {}, 2)
    return answer if status == 200 else {}


def at(client, n, method, body, timeout=10):
    """One JSON request to one matchmaker."""
    other = Client.__new__(Client)
    other.__dict__.update(client.__dict__, matchmakers=[n.address])
    return other.post(method, body, timeout=timeout)


def leading(g):
    return next((n for n in g.role("matchmaker") if n.alive() and standing(g, n).get("state") == "leader"), None)
