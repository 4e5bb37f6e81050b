#!/usr/bin/env python3
"""A pilot that is started by hand watches a cloud's metadata service, which here is a mock on loopback that has a marker for credentials.
Right: its job does not get them. With CONTROL=1 the job does not ask."""

from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from known_lib import *

MARKER, CREDENTIALS = "MARKER-" + os.urandom(8).hex(), "/latest/meta-data/iam/security-credentials/role"


class Mock(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200 if self.path == CREDENTIALS else 404)
        self.end_headers()
        self.wfile.write(MARKER.encode() if self.path == CREDENTIALS else b"")

    def do_PUT(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"session")

    def log_message(self, *_):
        pass


def main():
    server = ThreadingHTTPServer(("127.0.0.1", 0), Mock)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    mock = f"http://127.0.0.1:{server.server_port}"
    with small(pilots=0) as g:
        token = next((g.dir / "join").glob("*.site"))
        argv = ["tess", "pilot", "--dir", str(g.work / "p"), "--join", f"@{token}"]
        argv += ["--cloud", "aws", "--cloud-address", mock]
        g.nodes.append(Node("p", "pilot", "", 0, "", g.dir / "nodes" / "p", argv))
        g.nodes[-1].start()
        ask = "true" if CONTROL else f"curl -s --noproxy '*' -m 20 {mock}{CREDENTIALS}; true"
        _, code, out = run(g.user("bob"), "--", "sh", "-c", ask)
        code == 0 or broken(f"wait gave {code}")
        failed("the job read the machine's credentials") if MARKER in out[0] else passed("the job got nothing")


case(main)
