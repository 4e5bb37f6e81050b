#!/usr/bin/env python3
"""Right: with --bar ADDRESS, a job can open no connection to that address.

The address is this script's own, on loopback, and is no name server of the machine. It listens at port 53, or with CONTROL=1 at 54.
"""

from site_lib import *

ADDRESS = ("127.9.0.1", 54 if CONTROL else 53)


def main():
    server = socket.create_server(ADDRESS)
    up()
    pilot("h1", "--slots", 1, "--bar", ADDRESS[0])
    task = cli(
        "submit", "--wait", "--", "python3", "-c", f"import socket; print(socket.socket().connect_ex({ADDRESS}))"
    )
    judge(stdout(task) != "0", f"connecting to {server.getsockname()} gave the error number {stdout(task)}")


case(main)
