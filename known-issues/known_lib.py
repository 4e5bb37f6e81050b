"""What these cases share beside common.py: verdicts, a listener that jobs report to, a proxy, and XRootD on loopback."""

from __future__ import annotations

import fcntl
import select
import struct
from collections import defaultdict

from common import *

CONTROL = os.environ.get("CONTROL") == "1"


class Verdict(BaseException):
    pass


def passed(text):
    raise Verdict(0, "PASS: " + text)


def failed(text):
    raise Verdict(3, "FAIL: " + text)


def broken(text):
    raise Verdict(2, "ERROR: " + text)


def case(body):
    """Runs the case, prints its verdict last, and exits."""
    signal.signal(signal.SIGTERM, lambda *_: broken("stopped by SIGTERM"))
    try:
        body()
        broken("no verdict")
    except Verdict as v:
        code, text = v.args
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"ERROR: {error!r} {getattr(error, 'stderr', '') or ''}"
    print(" ".join(text.split()), flush=True)
    os._exit(code)


def until(test, seconds, what=None, pause=0.2):
    """Returns test's first true value. Past the time: None, or a broken harness if `what` is given."""
    deadline = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > deadline:
            return broken(f"after {seconds} s, still not: {what}") if what else None
        time.sleep(pause)
    return value


def small(*options, lease="3s", regions=1, pilots=1, slots=2):
    return grid(
        "--regions",
        regions,
        "--pilots",
        pilots,
        "--slots",
        slots,
        "--lease",
        lease,
        *options,
        keep=bool(os.environ.get("KEEP")),
    )


def jobs(client, task):
    return client.ok("jobs", task, "--json").rows()


def attempts(client, task, job=0):
    return client.ok("show", f"{task}.{job}", "--json").rows()[0]["jobs"][0]["attempts"]


def run(client, *args, timeout="60s"):
    """Submits and waits. Returns the task, the exit code of `wait`, and each committed job's stdout."""
    task = client.ok("submit", *args).text
    code = client.once("wait", task, "--timeout", timeout).code
    return (
        task,
        code,
        {
            j["job"]: client.ok("logs", f"{task}.{j['job']}", "--stdout").text
            for j in jobs(client, task)
            if j["state"] == "committed"
        },
    )


def restart(node, *more, program=None):
    node.kill()
    node.argv += map(str, more)
    if program:
        node.argv[0] = program
    node.start()


def option(node, name, value):
    node.argv[node.argv.index(name) + 1] = str(value)


def free_port(host="127.0.0.1"):
    with socket.socket() as s:
        s.bind((host, 0))
        return s.getsockname()[1]


def add_origin(g, name, archive):
    host = g.nodes[0].address.split(":")[0]
    address, token, folder = f"{host}:{free_port(host)}", g.work / f"{name}.token", g.dir / "nodes" / name
    g.admin.ok("admin", "token", "issue", "origin", name, "--save", token)
    node = Node(
        name,
        "origin",
        "",
        0,
        address,
        folder,
        [
            "tess",
            "origin",
            "--dir",
            str(folder),
            "--join",
            f"@{token}",
            "--listen",
            address,
            "--advertise",
            address,
            "--archive",
            str(archive),
        ],
    )
    g.nodes.append(node)
    node.start()
    until(
        lambda: any(n["node"]["name"] == name and n["up"] for n in g.admin.ok("grid", "--json").rows()[0]["nodes"]),
        30,
        "the new origin is up",
    )
    return node


def add_pilot(g, name, token, *more):
    folder = g.dir / "nodes" / name
    node = Node(
        name,
        "pilot",
        "",
        0,
        "",
        folder,
        ["tess", "pilot", "--dir", str(folder), "--join", f"@{token}", "--name", name, *map(str, more)],
    )
    g.nodes.append(node)
    node.start()
    return node


def log_of(g, node, lines=3):
    return "\n".join((g.dir / "logs" / f"{node.name}.log").read_text().splitlines()[-lines:])


class Desk(http.server.ThreadingHTTPServer):
    """Jobs call URL/say/WORDS to be heard, and URL/wait/NAME to block until open(NAME, ANSWER)."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self):
        self.heard, self.gates, self.answers = [], defaultdict(threading.Event), {}
        desk = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def do_GET(self):
                _, verb, *words = self.path.split("/")
                desk.heard.append((time.monotonic(), verb, words))
                if verb == "wait":
                    desk.gates[words[0]].wait(600)
                answer = desk.answers.get(words[0], "").encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(answer)))
                self.end_headers()
                self.wfile.write(answer)

        super().__init__(("127.0.0.1", 0), Handler)
        self.curl = f"curl -s http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def said(self, first, verb="say"):
        return [w[1:] for _, v, w in list(self.heard) if v == verb and w[0] == first]

    def waiting(self, name):
        return len(self.said(name, "wait"))

    def open(self, name, answer=""):
        self.answers[name] = str(answer)
        self.gates[name].set()


class Proxy:
    """A CONNECT proxy to the given addresses only. Those in `cut` are unreachable, and those in `slow` share 5 MB/s outwards."""

    def __init__(self, addresses):
        self.allowed, self.cut, self.slow, self.link, self.carried = set(addresses), set(), set(), threading.Lock(), 0
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=128)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.carry, args=(self.listener.accept()[0],), daemon=True).start()

    def carry(self, near):
        try:
            with near:
                head = b""
                while not head.endswith(b"\r\n\r\n"):
                    head += near.recv(1) or b"\r\n\r\n"
                address = head.split()[1].decode()
                if address not in self.allowed or address in self.cut:
                    return
                host, port = address.split(":")
                with socket.create_connection((host, int(port))) as far:
                    near.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                    while address not in self.cut:
                        for s in select.select([near, far], [], [], 0.1)[0]:
                            if not (data := s.recv(1 << 16)):
                                return
                            if s is near and address in self.slow:
                                with self.link:
                                    self.carried += len(data)
                                    time.sleep(len(data) / 5e6)
                            (far if s is near else near).sendall(data)
        except (OSError, IndexError):
            pass


def only_loopback():
    """XRootD listens on every address, so the case runs again in a network that has only loopback. Needs root."""
    if not os.environ.get("ONLY_LOOPBACK"):
        os.execvpe("unshare", ["unshare", "-nu", sys.executable, *sys.argv], {**os.environ, "ONLY_LOOPBACK": "1"})
    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))]:
        broken("this network has more than loopback")
    fcntl.ioctl(socket.socket(), 0x8914, struct.pack("16sH14x", b"lo", 0x41))
    socket.sethostname("localhost")


@contextmanager
def xrootd(work, name, port, root=None, role=None, more=()):
    """One XRootD server, with a cmsd if it has a role in a cluster. Yields its processes."""
    assert os.environ.get("ONLY_LOOPBACK")
    work.chmod(0o755)
    if root:
        (root / "store").mkdir(parents=True, exist_ok=True)
    home = Path(tempfile.mkdtemp(prefix="x"))
    shutil.chown(home, "nobody")
    home.chmod(0o755)
    lines = ["all.export /store r/o", f"all.adminpath {home}", f"all.pidpath {home}", "xrd.network nodnr", *more]
    lines += [f"oss.localroot {root}"] if root else []
    lines += (
        [f"all.role {role}", "all.manager localhost:3121", "cms.delay startup 3", "cms.space min 1m 2m"] if role else []
    )
    lines += ["if exec xrootd", f"xrd.port {port}", f"xrd.protocol http:{port} libXrdHttp.so", "fi", ""]
    (home / "cfg").write_text("\n".join(lines))
    with (work / f"{name}.log").open("ab") as log:
        children = [
            subprocess.Popen(
                [p, "-I", "v4", "-n", name, "-R", "nobody", "-c", str(home / "cfg")], cwd=home, stdout=log, stderr=log
            )
            for p in (["cmsd", "xrootd"] if role else ["xrootd"])
        ]
    try:
        until(lambda: socket.socket().connect_ex(("127.0.0.1", port)) == 0, 30, f"XRootD {name} listens")
        yield children
    finally:
        for child in children:
            child.kill()
            child.wait()
        shutil.rmtree(home, ignore_errors=True)


def point_origin(g, url):
    origin = g.role("origin")[0]
    option(origin, "--archive", url)
    restart(origin)
    time.sleep(1)
    g.settle()


def retire(g, node, seconds=40):
    """Drain, check, remove, as operating.md says. False if the check never passes or the removal is refused."""
    g.admin.ok("admin", "node", "drain", node.name)
    time.sleep(6)
    if (
        not until(lambda: g.admin.once("grid", "--check").code == 0, seconds)
        or show(g.admin, "admin", "node", "remove", node.name).code
    ):
        return False
    node.kill()
    g.nodes.remove(node)
    return True


def counter(desk, state_bytes, ticks):
    """A --checkpoint program that reports each start and each tick of 0.2 s. Its state is a folder with state_bytes that change at every save."""
    return f'''
import os, signal, sys, time, urllib.request
stop = []
signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
say = lambda words: urllib.request.urlopen("{desk.curl.split()[-1]}/say/" + words).read()
i = int(open("state/i").read()) if os.path.exists("state/i") else 0
say(f"start/{{os.environ['TESS_ATTEMPT']}}/{{i}}")
while i < {ticks}:
    if stop:
        os.makedirs("state", exist_ok=True); open("state/bulk", "wb").write(os.urandom({state_bytes})); open("state/i", "w").write(str(i)); sys.exit(85)
    time.sleep(0.2); i += 1; say(f"tick/{{i}}")'''


def resumed_at(desk):
    return [int(i) for attempt, i in desk.said("start") if attempt != "1"]
