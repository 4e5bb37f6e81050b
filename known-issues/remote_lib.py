"""Real storage servers for cases about destinations and remote archives: XRootD, and SeaweedFS for S3 and WebDAV. Needs root and curl."""

import http.client
import http.server
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
from pathlib import Path

os.environ["PATH"] += ":" + os.environ.get("TESS_CI_TOOLS", "/opt/tess-ci") + "/servers/bin"
import common
from common import show
from data_lib import *


def private():
    """Runs the script again with only loopback, and with mounts of its own."""
    if not os.environ.get("ONLY_LOOPBACK"):
        os.execvpe("unshare", ["unshare", "-num", sys.executable, *sys.argv], {**os.environ, "ONLY_LOOPBACK": "1"})
    only_loopback()


def destinations(g, *rows):
    text = re.sub(r"^destinations:.*\n(?:[ -].*\n)*", "", g.admin.ok("admin", "layout").text + "\n", flags=re.M)
    write(g.work / "grid.yaml", text + "destinations: " + json.dumps(rows) + "\n")
    g.admin.ok("admin", "apply", g.work / "grid.yaml")


def disk(g, name):
    """A folder that XRootD may write."""
    folder = g.work / name
    folder.mkdir(parents=True, exist_ok=True)
    shutil.chown(folder, "nobody")
    return folder


def dropped(g, patience=40):
    until(lambda: re.search(r"^user +admin +0 B", g.admin.ok("quota").text, re.M), "the copies to be dropped", patience)


class Proxy(http.server.ThreadingHTTPServer):
    """Passes requests on unchanged. `before(handler)` may hold one up, and `after(handler, status)` its answer."""

    daemon_threads, request_queue_size = True, 256

    def __init__(self, target):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target, self.url, self.seen = (
            urllib.parse.urlsplit(target).netloc,
            f"http://127.0.0.1:{self.server_port}",
            [],
        )
        self.before, self.after = lambda handler: None, lambda handler, status: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *args):
        pass


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *args):
        pass

    def relay(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if status := self.server.before(self):
            headers, text = [("Content-Length", "0")], b""
        else:
            connection = http.client.HTTPConnection(self.server.target, timeout=120)
            connection.request(
                self.command,
                self.path,
                self.body or None,
                {k: v for k, v in self.headers.items() if k.lower() != "expect"},
            )
            answer = connection.getresponse()
            status, text = answer.status, answer.read()
            headers = [
                (k, v)
                for k, v in answer.getheaders()
                if k.lower() not in ("transfer-encoding", "connection")
                and (self.command == "HEAD" or k.lower() != "content-length")
            ]
            headers += [("Content-Length", str(len(text)))] * (self.command != "HEAD")
            connection.close()
        self.server.seen.append((self.command, self.path, self.headers.get("Destination", ""), status))
        self.server.after(self, status)
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = do_MOVE = do_MKCOL = do_PROPFIND = relay


class XRootD:
    def __init__(self, g, name, port, *lines, **more):
        self.start = lambda: setattr(
            self, "processes", xrootd(g, name, port, "all.export / r/w", "xrootd.chksum adler32", *lines, **more)
        )
        self.start()

    def stop(self):
        for process in self.processes:
            process.kill()
            process.wait()


def cluster(g, names, *lines):
    """Starts g.manager and a data server for each name, with its files in g.work/NAME. The manager looks for a new name for 1 s, and not 5, to save time."""
    g.manager = XRootD(g, "manager", 1094, "cms.delay lookup 1 qdl 1", *lines, role="manager")
    servers = {name: XRootD(g, name, 1095 + i, role="server", root=disk(g, name)) for i, name in enumerate(names)}
    for name in names:
        write(g.work / name / f"on-{name}", name)
        until(lambda: fetch(f"http://127.0.0.1:1094/on-{name}") == name.encode(), "the cluster")
    return "http://127.0.0.1:1094/", servers


def fetch(url):
    return subprocess.run(["curl", "-sfL", "--noproxy", "*", "-m", "15", url], capture_output=True).stdout
