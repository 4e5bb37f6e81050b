"""Compare the plain state of every imported package with that of a new process that imports the same modules."""

import importlib
import pickle
import subprocess
import sys
import time
import warnings

from tess.reach import digest, is_plain


def state(names):
    found = {}
    for name in names:
        for key, item in list(getattr(sys.modules.get(name), "__dict__", {}).items()):
            inner = vars(item).items() if isinstance(item, type) and item.__module__ == name else ()
            for way, value in [(key, item), *((f"{key}.{k}", v) for k, v in inner)]:
                if "__" not in way and is_plain(value):
                    found[f"{name}.{way}"] = digest(value)
    return found


def differences():
    began = time.process_time()
    names = [name for name in sys.modules.copy() if name.partition(".")[0] not in ("__main__", "state", "sys")]
    ours = state(names)
    done = subprocess.run([sys.executable, __file__], input=pickle.dumps(names), capture_output=True, check=True)
    theirs, seconds = pickle.loads(done.stdout)
    ways = sorted(way for way in ours if ours[way] != theirs.get(way))
    return ways, len(ours), seconds + time.process_time() - began


if __name__ == "__main__":
    names = pickle.load(sys.stdin.buffer)
    warnings.simplefilter("ignore")
    for name in names:
        try:
            importlib.import_module(name)
        except Exception:
            continue
    sys.stdout.buffer.write(pickle.dumps((state(names), time.process_time())))
