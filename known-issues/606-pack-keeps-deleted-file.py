#!/usr/bin/env python3
"""Alice adds software with a secret in it by mistake. She deletes the file, adds the folder again, removes the first version, and runs a task with the second.
Right: nothing that Bob, of her group, may read has the secret. He reads as `tess run-local` would, with a small client built from $TESS_SRC (needs go).
CONTROL=1 never has the secret in the folder."""

from known_lib import *

READER = """package main

import (
	"context"
	"os"
	"strconv"

	"example.org/tess/api"
	"example.org/tess/client"
	"example.org/tess/internal/data/cacheclient"
)

func main() {
	c, err := client.Open(os.Args[1])
	if err != nil {
		panic(err)
	}
	task, _ := strconv.ParseUint(os.Args[2], 10, 64)
	job, err := c.Tasks.Rehearse(context.Background(), &api.RehearseRequest{Task: task})
	if err != nil {
		panic(err)
	}
	caches := cacheclient.New(c.Dialer(), job.GetRegion(), job.GetDirectory)
	for _, pack := range job.GetBinding().GetSoftware().GetTree().GetPacks() {
		for at := int64(0); at < pack.GetFile().GetSize(); at += 1 << 16 { // a refusal leaves a gap
			_ = caches.Copy(context.Background(), os.Stdout, pack, at, min(1<<16, pack.GetFile().GetSize()-at))
		}
	}
}
"""


def main():
    src = Path(os.environ["TESS_SRC"]).resolve()
    with small() as g:
        (g.work / "reader.go").write_text(READER)
        (g.work / "overlay.json").write_text(
            json.dumps({"Replace": {str(src / "cmd/packreader/main.go"): str(g.work / "reader.go")}})
        )
        subprocess.run(
            ["go", "build", "-overlay", g.work / "overlay.json", "-o", g.work / "reader", "./cmd/packreader"],
            cwd=src,
            check=True,
        )
        alice, bob, env, marker = g.user("alice"), g.user("bob"), g.work / "env", b"MARKER-" + os.urandom(32)
        env.mkdir()
        (env / "library.so").write_bytes(os.urandom(3_000_000))
        if not CONTROL:
            (env / "secret.key").write_bytes(marker)
        alice.ok("software", "add", "env", env, "--at", "/opt/env")
        (env / "secret.key").unlink(missing_ok=True)
        (env / "README").write_text("clean")
        show(alice, "software", "add", "env", env, "--at", "/opt/env")
        show(alice, "software", "rm", "env@1")
        task, _, out = run(alice, "--software", "env", "--", "ls", "/opt/env")
        time.sleep(9)
        packs = subprocess.run(
            [g.work / "reader", bob.config, task], capture_output=True, check=True, timeout=60
        ).stdout
        print(f"a job sees {out[0].split()}; bob read {len(packs)} bytes of packs")
        len(packs) > 2_000_000 or broken("bob could not read the software")
        failed("bob read the file that only the removed version had") if marker in packs else passed(
            "the secret is not there"
        )


case(main)
