#!/usr/bin/env python3
"""A matchmaker is started as the operating guide does, with its host's name in --listen (here localhost).
Right: its certificate names that host, so curl or a browser that trusts the grid's `ca` can reach it by name
(docs/trust.md; U45, U46). CONTROL=1 adds --advertise, which the guide does not."""

import socket
import ssl
import time

from guide_lib import guide_grid
from operator_lib import CONTROL, Bug, main, stop


def case():
    with guide_grid(1, host="localhost") as g:
        n = g.nodes[0]
        if CONTROL:
            stop(n)
            n.argv += ["--advertise", n.address]
            n.start()
        time.sleep(5)
        listed = g.admin.ok("admin", "config").text.splitlines()[:3]
        try:
            with socket.create_connection(("localhost", int(n.address.split(":")[1])), 5) as s:
                g.admin.tls.wrap_socket(s, server_hostname="localhost").close()
        except ssl.SSLCertVerificationError as error:
            raise Bug(f"https://{n.address}: {error.verify_message}; `admin config` gives {listed}") from None
        return "the certificate names the host"


main(case)
