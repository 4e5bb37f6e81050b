"""For the scripts that send files."""

from known_lib import *


def put(name, text, mode=None):
    p = Path(name)
    p.parent.mkdir(parents=True, exist_ok=True)
    p.write_text(text)
    if mode:
        p.chmod(mode)


def enter(g):
    (g.work / "home").mkdir()
    os.chdir(g.work / "home")
    os.environ["XDG_CACHE_HOME"] = str(g.work / "cache")


def printed(c, task):
    if c.once("wait", task, "--timeout", "40s").code:
        return None
    return [c.ok("logs", f"{task}.{j['job']}", "--stdout").text for j in jobs(c, task)]


def committed(c, *args):
    """Runs one job, and returns its files but the logs, or the reason why it failed."""
    task = c.ok("submit", *args).text
    if c.once("wait", task, "--timeout", "40s").code:
        return c.ok("why", task).text
    c.ok("get", task, f"../out{task}")
    top = Path(f"../out{task}/0")
    return {
        str(p.relative_to(top)): p.read_text(errors="replace")[:40].strip()
        for p in sorted(top.rglob("*"))
        if p.is_file() and p.name not in ("stdout", "stderr")
    }
