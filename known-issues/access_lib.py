"""Helpers for the cases on access rules: a small grid with a destination, and users who change groups."""

import http.client
import json
from contextlib import contextmanager

from guards_lib import *

SMALL = ("--regions", 1, "--pilots", 1, "--lease", "6s")


def destination():
    """A folder for `tess up --destination`, which is removed at the end."""
    folder = Path(tempfile.mkdtemp(prefix="repro-dest-"))
    LEFT.append(folder)
    return folder


def write(g, name, text):
    (g.work / name).write_text(text)
    return g.work / name


def revoke(g, name):
    """Revokes every valid token of that name."""
    for line in g.admin.ok("admin", "token", "list").text.splitlines():
        words = line.split()
        if words[2:3] == [name] and words[-1] == "valid":
            g.admin.ok("admin", "token", "revoke", words[0])


def cat(client, dataset, name):
    """The file's text, or None if it is refused."""
    reply = client.cli("cat", dataset, name, "--region", "r0")
    return reply.text if reply.code == 0 else None


PORT = (
    20_000 + os.getpid() % 1000 * 8
)  # SeaweedFS names sockets in /tmp after its ports, so they must differ between runs
PORTS = [
    "s3.port",
    "s3.port.grpc",
    "master.port",
    "master.port.grpc",
    "volume.port",
    "volume.port.grpc",
    "filer.port",
    "filer.port.grpc",
]


def s3(method, key, data=None):
    """One request to the SeaweedFS of s3_destination. Status 0 is no answer."""
    try:
        connection = http.client.HTTPConnection("127.0.0.1", PORT, timeout=10)
        connection.request(method, "/" + key, data)
        answer = connection.getresponse()
        return answer.status, answer.read()
    except OSError:
        return 0, b""


@contextmanager
def s3_destination(g):
    """Makes s3://bucket/results the destination `s3`. Call data_lib.only_loopback first."""
    home = g.work / "weed"
    home.mkdir()
    (home / "s3.json").write_text(
        json.dumps(
            {
                "identities": [
                    {"name": "anonymous", "actions": ["Admin", "Read", "Write", "List"]},
                    {
                        "name": "grid",
                        "credentials": [{"accessKey": "grid", "secretKey": "s"}],
                        "actions": ["Read:bucket", "Write:bucket", "List:bucket"],
                    },
                ]
            }
        )
    )
    (home / "keys").write_text("grid s\n")
    weed = subprocess.Popen(
        [
            os.environ.get("TESS_CI_TOOLS", "/opt/tess-ci") + "/servers/bin/weed",
            "server",
            "-ip=127.0.0.1",
            f"-dir={home}",
            "-master.volumeSizeLimitMB=16",
            "-volume.max=32",
            "-volume.minFreeSpace=0",
            "-master.telemetry=false",
            "-s3",
            *(f"-{flag}={PORT + i}" for i, flag in enumerate(PORTS)),
            "-s3.port.iceberg=0",
            f"-s3.config={home}/s3.json",
            f"-filer.localSocket={home}/f",
            f"-s3.localSocket={home}/s",
        ],
        cwd=home,
        env={**os.environ, "HOME": str(home), "TMPDIR": str(home)},
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        assert all(
            until(lambda: s3("PUT", key, data)[0] == 200, 60) for key, data in (("bucket", b""), ("bucket/ready", b"x"))
        )
        to = f'\ndestinations:\n  - {{name: s3, url: "s3+http://127.0.0.1:{PORT}/bucket/results", credentials: {home}/keys, durable: true}}\n'
        g.admin.ok("admin", "apply", write(g, "grid.yaml", g.admin.ok("admin", "layout").text + to))
        yield
    finally:
        weed.kill()
        weed.wait()
        for i in range(1, len(PORTS), 2):
            Path(f"/tmp/seaweedfs-{PORTS[i].split('.')[0]}-grpc-{PORT + i}.sock").unlink(missing_ok=True)
