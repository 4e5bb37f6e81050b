#!/usr/bin/env python3
"""A --hide file lies in a --mount on another disk, and is renewed while a job runs. Right: the job never reads it, or the pilot refuses to start.
HOW=k8s  (default) a Kubernetes volume with only that secret, whose item has the path tess/token. CONTROL=1: its path is token.
HOW=acl  a root pilot; the file is two levels below a folder that is closed to others, but open to nobody by an ACL. CONTROL=1: no ACL.
HOW=bind the file is a mount point, which is unmounted and replaced by a plain file. CONTROL=1 leaves it. Needs root, to mount."""

from known_lib import *

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})


def sh(*words):
    subprocess.run(words, check=True)


def replace(file):
    file.with_name("new").write_text("MARKER")
    file.with_name("new").rename(file)


def k8s(site):
    item = "token" if CONTROL else "tess/token"

    def version(name):
        (site / name / item).parent.mkdir(parents=True), (site / name / item).write_text("MARKER")
        (site / "..data_tmp").symlink_to(name), (site / "..data_tmp").rename(site / "..data")

    version("..1")
    (site / item.split("/")[0]).symlink_to("..data/" + item.split("/")[0])
    return site / item, lambda: (version("..2"), shutil.rmtree(site / "..1"))


def acl(site):
    (file := site / "private/tess/token").parent.mkdir(parents=True)
    replace(file), file.with_name("README").touch(), (site / "private").chmod(0o750)
    if not CONTROL:  # setfacl -m u:nobody:rx
        entries = [(1, 7, -1), (2, 5, 65534), (4, 5, -1), (16, 5, -1), (32, 0, -1)]
        value = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *e) for e in entries)
        os.setxattr(site / "private", "system.posix_acl_access", value)
    return file, lambda: replace(file)


def bind(site):
    (file := site / "token").touch(), (site / "README").touch(), replace(source := site.parent / "source")
    sh("mount", "--bind", source, file)
    return file, lambda: CONTROL or (sh("umount", file), replace(file))


def main():
    with small(pilots=0) as g:
        g.work.chmod(0o755), (site := g.work / "site").mkdir()
        sh("mount", "-t", "tmpfs", "--make-shared", "-o", "mode=755", "disk", site)
        try:
            file, renew = {"k8s": k8s, "acl": acl, "bind": bind}[os.environ.get("HOW", "k8s")](site)
            desk, token = Desk(), next((g.dir / "join").glob("*.site"))
            pilot = add_pilot(g, "p", token, "--slots", 1, "--mount", site, "--hide", file)
            task = g.admin.ok("submit", "--", "sh", "-c", f"{desk.curl}/wait/go; cat {file}; true").text
            until(lambda: desk.waiting("go") or not pilot.alive(), 60, "the job runs")
            if not pilot.alive():
                (passed if "cannot keep" in log_of(g, pilot) else broken)(log_of(g, pilot))
            renew(), desk.open("go"), g.admin.ok("wait", task)
            if "MARKER" in g.admin.ok("logs", f"{task}.0").text:
                failed("the job read the renewed secret")
            passed("the job saw nothing")
        finally:
            sh("umount", "-l", site)


case(main)
