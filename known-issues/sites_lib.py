"""What the cases about factories share: a grid with no pilots, a factory, a small batch system and a mock of EC2."""

import base64
import http.server
import json
import os
import re
import select
import shutil
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
import traceback
import urllib.parse
from contextlib import contextmanager
from pathlib import Path

import common

CONTROL = os.environ.get("CONTROL") == "1"
TESS = shutil.which("tess")


class Bug(Exception):
    pass


def main(case):
    try:
        verdict, code = "PASS: " + case(), 0
    except Bug as bug:
        verdict, code = f"FAIL: {bug}", 3
    except Exception as error:
        traceback.print_exc()
        verdict, code = f"ERROR: {error!r}", 2
    print(" ".join(verdict.split()), flush=True)
    sys.exit(code)


def until(holds, seconds, step=0.2):
    deadline = time.monotonic() + seconds
    while not (result := holds()) and time.monotonic() < deadline:
        time.sleep(step)
    return result


def must(holds, seconds, what):
    if not (result := until(holds, seconds)):
        raise RuntimeError("never happened: " + what)
    return result


class Site:
    """The grid's one site. `batch` is a back end of three commands, which runs each pilot here and notes it in batch/."""

    def __init__(self, grid):
        self.grid, self.admin, self.work = grid, grid.admin, grid.work
        self.name = next((grid.dir / "join").glob("*.site")).stem if list((grid.dir / "join").glob("*.site")) else None
        self.name = (
            self.name or re.search(r"sites:\s+- (?:\{)?name: ([\w.-]+)", self.admin.ok("admin", "layout").text)[1]
        )
        self.token = self.issue("site.token")
        self.children = []
        self.queue = self.work / "batch"
        self.queue.mkdir()

    def issue(self, file, *options):
        self.admin.ok("admin", "token", "issue", "site", self.name, *options, "--save", self.work / file)
        return self.work / file

    def batch(self, launcher="sh"):
        q = self.queue
        return {
            "start": f'cat >"{q}/$TESS_PILOT.sh"; setsid {launcher} "{q}/$TESS_PILOT.sh" >"{q}/$TESS_PILOT.out" 2>&1 </dev/null & echo $! >"{q}/$TESS_PILOT.pid"',
            # A process id may have been used again, so both look for the pilot's name in its command line.
            "list": f'for f in "{q}"/*.pid; do [ -f "$f" ] || continue; p=$(cat "$f"); n=$(basename "$f" .pid); '
            'if grep -qsF "$n" "/proc/$p/cmdline"; then echo "$n running $p"; fi; done',
            "stop": 'if grep -qsF "$TESS_PILOT" "/proc/$TESS_ID/cmdline"; then kill "$TESS_ID" || true; fi',
            "lag": "2s",
        }

    def started(self):
        return sorted(self.queue.glob("*.pid"), key=lambda f: f.stat().st_mtime)

    def running(self):
        pids = []
        for file in self.started():
            try:
                pid = int(file.read_text())
                if file.stem.encode() in Path(f"/proc/{pid}/cmdline").read_bytes():
                    pids.append(pid)
            except (OSError, ValueError):
                pass
        return pids

    def spawn(self, log, *argv, env=None):
        with (self.work / log).open("ab") as out:
            child = subprocess.Popen(
                [str(a) for a in argv],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
                env={**os.environ, "TMPDIR": str(self.work), **(env or {})},
            )
        self.children.append(child)
        return child

    def factory(self, **settings):
        (self.work / "site.yaml").write_text(json.dumps({"join": f"@{self.token}", "cycle": "1s", **settings}))
        return self.spawn("factory.log", "tess", "factory", "--config", self.work / "site.yaml")

    def pilot(self, name, *options, token=None):
        return self.spawn(
            f"{name}.log",
            "tess",
            "pilot",
            "--join",
            f"@{token or self.token}",
            "--name",
            name,
            "--dir",
            self.work / name,
            "--slots",
            1,
            *options,
        )

    def submit(self, *args, client=None):
        return (client or self.admin).ok("submit", *args).text.splitlines()[-1]

    def jobs(self, task):
        return self.admin.ok("jobs", task, "--json").rows()

    def states(self, task):
        return [j["state"] for j in self.jobs(task)]

    def done(self, task, seconds):
        return self.admin.once("wait", task, "--timeout", f"{seconds}s").code == 0

    def log(self, name="factory.log"):
        return (self.work / name).read_text()

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        for pid in self.running():
            os.killpg(pid, signal.SIGKILL)


@contextmanager
def site(*options):
    with common.grid(
        "--regions", 1, "--pilots", 0, "--caches", 1, "--lease", "3s", "--cache-size", "64MB", *options
    ) as grid:
        s = Site(grid)
        try:
            yield s
        finally:
            s.close()


class EC2(http.server.ThreadingHTTPServer):
    """RunInstances, DescribeInstances and TerminateInstances. Instances only boot: nothing of their user data is run.

    `fault(n)` is asked about the nth RunInstances request, and may say "lose" (launch, then drop the connection) or name an error.
    `listed(age)` says whether a listing shows an instance of that age in seconds."""

    daemon_threads = True

    def __init__(self, listed=lambda age: True, fault=lambda n: None):
        super().__init__(("127.0.0.1", 0), EC2Handler)
        self.listed, self.fault, self.instances, self.requests, self.most = listed, fault, [], 0, 0
        self.lock = threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def alive(self):
        return [i for i in self.instances if i["state"] != "terminated"]

    def settings(self, site):
        (site.work / "aws.keys").write_text("key secret\n")
        return {
            "region": "eu-west-1",
            "endpoint": f"http://127.0.0.1:{self.server_port}",
            "credentials": "aws.keys",
            "image": "ami-1",
            "instance_type": "m7a.8xlarge",
        }


class EC2Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *args):
        pass

    def answer(self, status, text):
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_POST(self):
        form = dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        cloud, action, body = self.server, form["Action"], ""
        item = lambda i: (
            f"<item><instanceId>{i['id']}</instanceId><amiLaunchIndex>{i['index']}</amiLaunchIndex><instanceState><name>{i['state']}</name></instanceState>"
            f"<tagSet><item><key>tess-pilot</key><value>{i['tag']}</value></item></tagSet></item>"
        )
        with cloud.lock:
            if action == "RunInstances":
                cloud.requests += 1
                fault = cloud.fault(cloud.requests)
                if fault not in (None, "lose"):
                    status = {"RequestLimitExceeded": 503, "InsufficientInstanceCapacity": 500}.get(fault, 400)
                    return self.answer(
                        status,
                        f"<Response><Errors><Error><Code>{fault}</Code><Message>{fault}</Message></Error></Errors></Response>",
                    )
                if not any(i["token"] == form["ClientToken"] for i in cloud.instances):
                    for index in range(int(form["MaxCount"])):
                        cloud.instances.append(
                            {
                                "id": f"i-{len(cloud.instances)}",
                                "index": index,
                                "token": form["ClientToken"],
                                "state": "running",
                                "at": time.monotonic(),
                                "tag": form["TagSpecification.1.Tag.1.Value"],
                                "script": base64.b64decode(form["UserData"]).decode(),
                            }
                        )
                cloud.most = max(cloud.most, len(cloud.alive()))
                if fault == "lose":
                    self.close_connection = True
                    return
                body = (
                    "<instancesSet>"
                    + "".join(item(i) for i in cloud.instances if i["token"] == form["ClientToken"])
                    + "</instancesSet>"
                )
            elif action == "DescribeInstances":
                shown = [i for i in cloud.instances if cloud.listed(time.monotonic() - i["at"])]
                body = (
                    "<reservationSet><item><instancesSet>"
                    + "".join(map(item, shown))
                    + "</instancesSet></item></reservationSet>"
                )
            elif action == "TerminateInstances":
                for i in cloud.instances:
                    if i["id"] in [v for k, v in form.items() if k.startswith("InstanceId.")]:
                        i["state"] = "terminated"
        self.answer(200, f"<{action}Response>{body}</{action}Response>")


class Slurm:
    """A one-node Slurm from the checkout's peers/slurm.sh, on loopback."""

    def __init__(self, s, config=""):
        self.s, self.dir, self.script = s, s.work / "slurm", os.environ["TESS_SRC"] + "/peers/slurm.sh"
        s.work.chmod(0o755), self.dir.mkdir()
        port = 20000 + os.getpid() % 5000 * 2
        subprocess.run(
            ["bash", self.script, "up", self.dir, "16"],
            check=True,
            capture_output=True,
            env={**os.environ, "PEER_PORT": str(port), "PEER_CONFIG": config},
        )
        self.home = self.dir / "work"
        (self.home / "site.token").write_text(s.token.read_text())

    def argv(self, *words):
        return ["bash", self.script, "run", str(self.dir), *map(str, words)]

    def run(self, *words):
        return subprocess.run(self.argv(*words), capture_output=True, text=True, cwd="/").stdout.strip()

    def factory(self, env=None, **settings):
        (self.home / "site.yaml").write_text(
            json.dumps({"join": "@site.token", "backend": "slurm", "cycle": "1s", **settings})
        )
        return self.s.spawn(
            "factory.log",
            *self.argv("tess", "factory", "--config", self.home / "site.yaml"),
            env={"TMPDIR": str(self.home), **(env or {})},
        )

    def queue(self, format="%i"):
        return self.run("squeue", "--noheader", f"--format={format}").splitlines()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for child in self.s.children:
            child.kill()
        subprocess.run(["bash", self.script, "down", self.dir], capture_output=True)
