# ruff: noqa: SIM105, SIM115, E501, E731, RUF005
"""Runs each program once undisturbed and once through random reclaims, on a grid that `tess up` has started, and compares all that they leave.

    campaign.py GRID PREFIX SEED [NAME...]

PREFIX has ROOT, uproot, Pythia and Dask, and the grid has the dataset "top" of one NanoAOD file. Each program has pilots of its own.
Their folders are on the disk or on tmpfs, at random. One reclaim in five is SIGKILL. Meanwhile a cache is killed every ten seconds or so, and started again.
"""

import concurrent.futures
import glob
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time

grid, prefix, seed = sys.argv[1:4]
here = os.path.dirname(os.path.abspath(__file__)) + "/programs"
data = ["--dataset", "top"]
programs = {
    "uproot": (data, "python3 loop.py {input} 4000"),
    "uproot-file": (data + ["--stream=file"], "python3 loop.py {input} 4000"),
    "uproot-http": (data + ["--stream=http"], "python3 loop.py {input} 2000"),
    "events-root": (data + ["--stream=root"], 'root -l -b -q -n -e gErrorIgnoreLevel=2000 events.C("{input}")'),
    "rdataframe": ([], "python3 rdf.py"),
    "macro": ([], "root -l -b -q tree.C"),
    "roofit": ([], "root -l -b -q roofit.C"),
    "pythia": ([], "python3 gen.py"),
    "fit": ([], "python3 fit.py 200 1200"),
    "pool": ([], "python3 pool.py"),
    "dask": ([], "python3 tasks.py"),
    "pipeline": ([], "sh pipe.sh"),
    "make": ([], "sh build.sh"),
}
nodes = json.load(open(grid + "/processes.json"))


def tess(*args):
    return subprocess.run(["tess", *args], cwd=here, capture_output=True, text=True, check=True).stdout


def below(pid):
    children = [int(c) for f in glob.glob(f"/proc/{pid}/task/*/children") for c in open(f).read().split()]
    return children + [d for c in children for d in below(c)]


def ticks(pid):
    return sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[-1].split()[11:15:2]))


def run(name, reclaims):
    rng, tag = random.Random(f"{seed} {name}"), f"{name}-{os.getpid()}-{reclaims}"
    options, command = programs[name]
    sent = next(name for name in os.listdir(here) if name in command)
    saving = ["--auto-save", "--save-every", "1s"] if reclaims else []
    task = tess(
        "submit",
        "--require",
        tag,
        "--cores",
        "2",
        "--memory",
        "2GiB",
        "--send",
        sent,
        "--output",
        "out",
        "--env",
        f"PATH={prefix}/bin:/usr/bin:/bin",
        *options,
        *saving,
        "--",
        *command.split(),
    ).strip()
    ended = lambda: json.loads(tess("jobs", task, "--json"))["state"] in ("committed", "failed")
    join = next(n for n in nodes if n["role"] == "pilot")["argv"]
    for hop in range(1000):
        with tempfile.TemporaryDirectory(dir=rng.choice([None, "/dev/shm"])) as folder:
            pilot = subprocess.Popen(
                [
                    "tess",
                    "pilot",
                    "--dir",
                    folder,
                    "--join",
                    join[join.index("--join") + 1],
                    "--tag",
                    tag,
                    "--slots",
                    "2",
                    "--mount",
                    prefix,
                ],
                stderr=open(f"{tag}.log", "a"),
            )
            runs, began = False, None
            while not (done := ended()) and (hop >= reclaims or not began or time.time() < began):
                try:
                    runs = sum(map(ticks, below(pilot.pid)[1:])) > 15  # so it has been resumed, and has got on
                except OSError:
                    pass
                began = began or (runs and time.time() + rng.uniform(0, 1.5))
                time.sleep(0.1 if hop < reclaims else 0.5)
            pilot.send_signal(signal.SIGKILL if rng.random() < 0.2 else signal.SIGTERM)
            pilot.wait()
            time.sleep(0.2)
        if done:
            break
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(["tess", "get", task, folder + "/got"], capture_output=True)
        return (
            task,
            hop,
            {
                n: open(p, "rb").read()
                for n in ("out", "stdout", "stderr")
                if os.path.exists(p := f"{folder}/got/0/{n}") and (n == "out" or "events" not in name)
            },
        )  # which prints its URL


def compare(name):
    (_, _, want), (task, hops, got) = run(name, 0), run(name, 20)
    same = "out" in want and got == want
    shown = tess("show", task, "--json")
    resumed = sum(float(s) > 0 for s in re.findall(r'"resumed_s":([\d.]+)', shown))
    print("resumed", resumed, set(re.findall(r'"(?:refused|declined)":"[^"]+', shown)), end=": ")
    print(
        name,
        "task",
        task,
        "reclaims",
        hops,
        "same" if same else f"DIFFERS in {[n for n in want if got.get(n) != want[n]]}",
        flush=True,
    )


def kill_caches(stop):
    rng, own = random.Random(seed), {}
    while not stop.wait(rng.uniform(5, 15)):
        cache = rng.choice([n for n in nodes if n["role"] == "cache"])
        if open(f"/proc/{cache['pid']}/cmdline").read().split("\0")[:-1] == cache["argv"]:
            os.kill(cache["pid"], signal.SIGKILL)
        time.sleep(2)
        own[cache["name"]] = subprocess.Popen(
            cache["argv"], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL, start_new_session=True
        )
        cache["pid"] = own[cache["name"]].pid
        json.dump(nodes, open(grid + "/processes.json", "w"))
        print("killed", cache["name"], file=sys.stderr)


stop = threading.Event()
threading.Thread(target=kill_caches, args=(stop,)).start()
try:
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(compare, sys.argv[4:] or programs))
finally:
    stop.set()
