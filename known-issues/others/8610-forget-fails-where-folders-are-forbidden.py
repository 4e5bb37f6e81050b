#!/usr/bin/env python3
"""A plain HTTP archive answers 403 for a folder, as nginx and Apache do without indexes. One of its two files is deleted.
Right: `tess admin forget plain run` forgets that one. CONTROL=1 answers 404 for a folder."""

from known_lib import *


def main():
    with small() as g:
        (folder := g.work / "served/run").mkdir(parents=True)
        for name in "lost", "stays":
            (folder / name).write_text(name)

        class Handler(http.server.SimpleHTTPRequestHandler):
            def list_directory(self, _):
                self.send_error(404 if CONTROL else 403)

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), lambda *a: Handler(*a, directory=folder.parent))
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        add_origin(g, "plain", f"http://127.0.0.1:{server.server_port}/")
        g.admin.ok("dataset", "add", "d", "run/lost", "run/stays")
        (folder / "lost").unlink()
        said = show(g.admin, "admin", "forget", "plain", "run")
        (passed if said.code == 0 and "1 file" in said.err else failed)(f"exit {said.code}: {said.err[-300:]}")


case(main)
