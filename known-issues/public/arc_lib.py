"""A mock of an ARC compute element's REST interface and of a token endpoint, and a factory that uses them."""

import http.server
import re
import ssl
import threading

from public_lib import *


class Element(http.server.ThreadingHTTPServer):
    """Its jobs never start. Tokens last `life` seconds, and the provider says so only if `tells_life`."""

    daemon_threads = True

    def __init__(self, life=3600, tells_life=True, strangers=0, state="QUEUING"):
        super().__init__(("127.0.0.1", 0), Handler)
        self.life, self.tells_life, self.state = life, tells_life, state
        self.tokens, self.served, self.refused, self.made, self.is_full = {}, [], 0, 0, False
        self.jobs = {f"other{i}": f"another-{i}" for i in range(strangers)}
        self.seen = dict.fromkeys(self.jobs, 0.0)  # when the information system knows a job
        new = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=ce", "-days", "2"]
        new += ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "ce.key", "-out", "ce.pem"]
        subprocess.run(new, check=True, capture_output=True)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain("ce.pem", "ce.key")
        self.socket = tls.wrap_socket(self.socket, server_side=True)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def info(self, job):
        if job not in self.jobs:
            return (
                f"<job><status-code>404</status-code><reason>Job not found</reason><id>{job}</id><info_document/></job>"
            )
        known = time.monotonic() > self.seen[job]
        facts = (
            f"<Name>{self.jobs[job]}</Name><State>arcrest:{self.state}</State>"
            if known
            else "<State>arcrest:RUNNING</State>"
        )
        return f"<job><status-code>200</status-code><id>{job}</id><info_document><ComputingActivity>{facts}</ComputingActivity></info_document></job>"


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def say(self, text="", status=200, reason=None, kind="application/xml"):
        self.send_response(status, reason)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        ce, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        if self.path == "/token":
            ce.tokens[token := f"t{len(ce.tokens)}"] = time.monotonic() + ce.life
            answer = {"access_token": token, "token_type": "Bearer"} | (
                {"expires_in": ce.life} if ce.tells_life else {}
            )
            return self.say(json.dumps(answer), kind="application/json")
        if ce.tokens.get(self.headers.get("Authorization", "").removeprefix("Bearer "), 0) < time.monotonic():
            ce.refused += 1
            return self.say(status=401)
        ce.served.append(time.monotonic())
        rest, ids = self.path.removeprefix("/arex/rest/1.0/jobs"), re.findall("<id>(.*?)</id>", body)
        if rest == "?action=new":
            if ce.is_full:
                return self.say(status=500, reason="No more jobs allowed")
            ce.made += 1
            ce.seen[job := f"job{ce.made}"] = time.monotonic() + 8
            ce.jobs[job] = re.search("<Name>(.*?)</Name>", body)[1]
            return self.say(f"<jobs><job><status-code>201</status-code><id>{job}</id></job></jobs>", 201)
        if rest == "?action=info":
            return self.say("<jobs>" + "".join(map(ce.info, ids)) + "</jobs>", 201)
        if rest.startswith("?action="):
            for job in ids:
                ce.jobs.pop(job, None)
            return self.say(
                "<jobs>" + "".join(f"<job><status-code>202</status-code><id>{i}</id></job>" for i in ids) + "</jobs>",
                201,
            )
        if rest.endswith("/diagnose/description") and (name := ce.jobs.get(rest.split("/")[1])):
            space = "http://www.eu-emi.eu/es/2010/12/adl"
            return self.say(
                f'<ActivityDescription xmlns="{space}"><ActivityIdentification><Name>{name}</Name></ActivityIdentification></ActivityDescription>'
            )
        if self.command == "PUT" or rest.startswith("?state="):
            return self.say("<jobs/>" * (self.command == "GET"))
        if not rest:
            return self.say("<jobs>" + "".join(f"<job><id>{job}</id></job>" for job in list(ce.jobs)) + "</jobs>")
        self.say(status=404)

    do_POST = do_PUT = do_GET


@contextmanager
def factory(ce):
    """Runs a factory of at most three pilots."""
    if not Path("site.token").exists():
        cli("admin", "token", "issue", "site", "r0-s0", "--region", "r0", "--save", "site.token")
    Path("secret").touch(0o600)
    Path("secret").write_text("word")
    address = f"127.0.0.1:{ce.server_port}"
    site = {"join": "@site.token", "dir": "factory", "backend": "arc", "max_pilots": 3, "cycle": "1s"}
    site["pilot"] = {"cores": 8, "memory": "16GB", "time": "24h", "program": "/usr/bin/tess"}
    site["arc"] = {
        "ce": address,
        "ca": "ce.pem",
        "oauth": {"token_url": f"https://{address}/token", "client_id": "c", "secret_file": "secret"},
    }
    Path("site.yaml").write_text(json.dumps(site))
    with open("factory.log", "ab") as log:
        process = subprocess.Popen(["tess", "factory", "--config", "site.yaml"], stdout=log, stderr=log)
    try:
        yield process
    finally:
        process.kill()
        process.wait()
        print(*Path("factory.log").read_text().splitlines()[-2:], sep="\n")
