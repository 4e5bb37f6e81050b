"""Mocks of grid storage: a WebDAV door with checksums and the WLCG Tape REST API, and a Rucio server. Rucio needs openssl."""

import http.server
import json
import re
import ssl
import subprocess
import threading
import time
import urllib.parse
import zlib


class Server(http.server.ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 2048

    def serve(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *args):
        pass


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *args):
        pass

    def body(self):
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def answer(self, code, body=b"", **headers):
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(code)
        for name, value in {"Content-Length": len(body), **headers}.items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)


class Door(Server):
    """Serves `files`. With `tape`, a set of the names that are offline, it has the tape API. Reading an offline file is
    refused, as by EOS-CTA, or by dCache with pool-side staging closed to doors. A recall takes `mount` seconds."""

    most_staged = 10**9  # files in one stage request
    info_delay = 0  # seconds that archiveinfo takes
    mount = 2

    def __init__(self, files, tape=None):
        super().__init__(("127.0.0.1", 0), DoorHandler)
        self.files, self.tape, self.arrival, self.requests, self.refused, self.infos = files, tape, {}, [], [], 0
        self.sums = {name: zlib.adler32(data) for name, data in files.items()}
        self.fault = lambda handler: None  # may name a status for a request
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.serve()

    def online(self, name):
        return name not in (self.tape or ()) or time.monotonic() > self.arrival.get(name, float("inf"))


class DoorHandler(Handler):
    def name(self):
        return urllib.parse.unquote(self.path).strip("/")

    def do_PROPFIND(self):
        self.body()
        name, held = self.name(), self.server.files
        if code := self.server.fault(self):
            return self.answer(code)
        folder = name + "/" if name else ""
        children = (
            []
            if name in held
            else sorted({folder + p[len(folder) :].split("/")[0] for p in held if p.startswith(folder)})
        )
        if name not in held and not children:
            return self.answer(404)

        def entry(p):
            properties = (
                f'<resourcetype/><getcontentlength>{len(held[p])}</getcontentlength><getetag>"id{zlib.crc32(p.encode())}_v"</getetag>'
                if p in held
                else "<resourcetype><collection/></resourcetype>"
            )
            return f"<response><href>/{p}</href><propstat><prop>{properties}</prop><status>HTTP/1.1 200 OK</status></propstat></response>"

        self.answer(
            207, ('<multistatus xmlns="DAV:">' + "".join(map(entry, [name, *children])) + "</multistatus>").encode()
        )

    def do_POST(self):
        door, asked = self.server, json.loads(self.body())
        if self.path == "/api/v1/tape/archiveinfo":
            door.infos += 1
            time.sleep(door.info_delay)
            return self.answer(
                200,
                [{"path": p, "locality": "DISK_AND_TAPE" if door.online(p[1:]) else "TAPE"} for p in asked["paths"]],
            )
        if self.path != "/api/v1/tape/stage":
            return self.answer(200)  # cancel and release
        paths = [f["path"] for f in asked["files"]]
        if len(paths) > door.most_staged:
            door.refused.append(len(paths))
            return self.answer(
                403,
                {
                    "status": 403,
                    "title": "Forbidden",
                    "detail": f"The number of targets {len(paths)} exceeds maximum {door.most_staged}",
                },
            )
        for p in paths:
            door.arrival.setdefault(p[1:], time.monotonic() + door.mount)
        door.requests.append(paths)
        self.answer(201, {"requestId": str(door.requests.index(paths))})

    def do_GET(self):
        door, name = self.server, self.name()
        if code := door.fault(self):
            return self.answer(code)
        if name == ".well-known/wlcg-tape-rest-api" and door.tape is not None:
            return self.answer(
                200, {"sitename": "mock", "endpoints": [{"uri": door.url + "api/v1/tape", "version": "v1"}]}
            )
        if name.startswith("api/v1/tape/stage/"):
            id = name.split("/")[-1]
            return self.answer(
                200,
                {
                    "id": id,
                    "files": [
                        {"path": p, "state": "COMPLETED" if door.online(p[1:]) else "STARTED"}
                        for p in door.requests[int(id)]
                    ],
                },
            )
        if (data := door.files.get(name)) is None:
            return self.answer(404)
        headers = {"Content_Type": "application/octet-stream", "ETag": f'"id{zlib.crc32(name.encode())}_v"'}
        if "adler32" in self.headers.get("Want-Digest", "").lower():
            headers["Digest"] = f"adler32={door.sums[name]:08x}"
        if self.command == "GET" and not door.online(name):
            return self.answer(403)
        if asked := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")):
            first, last = int(asked[1]), min(int(asked[2]), len(data) - 1)
            return self.answer(
                206, data[first : last + 1], Content_Range=f"bytes {first}-{last}/{len(data)}", **headers
            )
        self.answer(200, data, **headers)

    do_HEAD = do_GET


class Rucio(Server):
    """Has the one dataset data:set. `files` maps each name to its bytes, and `replicas` each RSE to its type and its paths by name."""

    def __init__(self, work, files, replicas):
        super().__init__(("127.0.0.1", 0), RucioHandler)
        self.work, self.files, self.replicas = work, files, replicas
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-days",
                "1",
                "-subj",
                "/CN=rucio",
                "-addext",
                "subjectAltName=IP:127.0.0.1",
                "-keyout",
                work / "rucio.key",
                "-out",
                work / "rucio.pem",
            ],
            check=True,
            capture_output=True,
        )
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(work / "rucio.pem", work / "rucio.key")
        self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.checksums = lambda data: {"adler32": f"{zlib.adler32(data):08x}", "md5": None}
        (work / "rucio.token").write_text("token\n")
        self.serve()

    def settings(self, rse):
        file = self.work / f"rucio-{rse}.yaml"
        file.write_text(
            json.dumps(
                {
                    "url": f"https://127.0.0.1:{self.server_port}",
                    "account": "tess",
                    "rse": rse,
                    "prefix": "/",
                    "credentials": str(self.work / "rucio.token"),
                    "ca": str(self.work / "rucio.pem"),
                }
            )
        )
        return file


class RucioHandler(Handler):
    def lines(self, more=lambda name: {}):
        self.answer(
            200,
            "".join(
                json.dumps(
                    {"scope": "data", "name": name, "bytes": len(data), **self.server.checksums(data), **more(name)}
                )
                + "\n"
                for name, data in self.server.files.items()
            ).encode(),
            Content_Type="application/x-json-stream",
        )

    def do_GET(self):
        if self.path.startswith("/dids/data/set/status"):
            return self.answer(
                200,
                {"scope": "data", "name": "set", "type": "DATASET", "open": False, "length": len(self.server.files)},
            )
        self.lines() if self.path.startswith("/dids/data/set/files") else self.answer(404)

    def do_POST(self):
        rse = json.loads(self.body())["rse_expression"]
        kind, paths = self.server.replicas[rse]
        self.lines(
            lambda name: {
                "pfns": {f"davs://door.example.org:2880/{paths[name]}": {"rse": rse, "type": kind}}
                if name in paths
                else {}
            }
        )
