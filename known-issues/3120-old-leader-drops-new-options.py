#!/usr/bin/env python3
"""O8: while a matchmaker of 0.6 leads, one of 0.7 passes it a protobuf request for delivery. The task is accepted and never delivered."""

from members_lib import *


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    return (
        varint(number << 3) + varint(value)
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
    )


def submit(client, n, spec):
    """Tasks/Submit, as a client that was generated from api/tasks.proto sends it."""
    connection = client.connect(n.address, 20)
    connection.request(
        "POST",
        "/tess.v1.Tasks/Submit",
        field(1, b"key") + field(2, spec),
        {"Content-Type": "application/proto", "Tess-Call": "1", "Authorization": f"Bearer {client.token}"},
    )
    answer = connection.getresponse()
    return answer.status, answer.read()


def case():
    with old_grid(*SMALL) as g:
        m, alice = g.role("matchmaker"), g.user("alice")
        first = next(n for n in m if n is not leader(g))
        early = m if CONTROL else [first]
        for n in early:
            upgrade(n)
            assert check(g)[0]
        (eos := g.work / "eos").mkdir()
        (layout := g.work / "grid.yaml").write_text(
            g.admin.ok("admin", "layout").text + f"\ndestinations:\n  - {{name: eos, url: {eos}}}\n"
        )
        show(g.admin, "admin", "apply", layout)
        program = b"".join(field(1, w) for w in (b"sh", b"-c", b"echo 1 > out"))
        status, answer = submit(alice, first, field(2, program) + field(7, 1) + field(270, field(1, b"eos:run")))
        print("submit:", status, answer)
        if status != 200:
            assert not CONTROL
            return f"the request is refused with {status}"
        for n in [n for n in m if n not in early] + g.role("store"):
            upgrade(n)
            check(g, 15)
        g.admin.ok("admin", "apply", layout)
        waited = show(alice, "wait", answer[1], "--timeout", "40s")
        shown = alice.ok("show", answer[1], "--json").text
        if waited.code == 0 and not list(eos.rglob("out")):
            raise Bug(
                f"wait exits 0 and the destination is empty; show {'has' if 'eos:run' in shown else 'lacks'} the delivery that was asked for"
            )
        assert waited.code == 0
        return "the output is delivered"


main(case)
