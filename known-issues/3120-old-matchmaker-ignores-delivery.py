#!/usr/bin/env python3
"""A program sends a protobuf request for a delivery to a grid of 0.6.0 ($TESS_OLD).
Right: it is refused, or `wait` fails. CONTROL=1 upgrades the matchmakers before the `wait`."""

from operator_lib import *


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    return varint(number << 3 | 2) + varint(len(value)) + value


def case():
    with old_grid("--pilots", 1, "--caches", 1, "--regions", 1) as g:
        one_job = bytes([7 << 3, 1])
        spec = field(2, field(1, b"true")) + one_job + field(270, field(1, b"eos:run"))
        connection = g.admin.connect(leader(g).address, 20)
        headers = {"Content-Type": "application/proto", "Tess-Call": "1", "Authorization": f"Bearer {g.admin.token}"}
        connection.request("POST", "/tess.v1.Tasks/Submit", field(1, b"key") + field(2, spec), headers)
        assert connection.getresponse().status == 200
        if CONTROL:
            for n in g.role("matchmaker"):
                upgrade(n)
                assert check(g)[0]
        if show(g.admin, "wait", 1).code == 0:
            raise Bug("wait exits 0, and nothing was delivered")
        return "wait fails"


main(case)
