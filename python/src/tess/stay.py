"""Run an unchanged script once for each step, in one interpreter: python3 -m tess.stay SCRIPT ARGUMENT..."""

import gc
import os
import runpy
import sys

from tess.protocol import steps


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    del sys.argv[0]
    script = sys.argv[0]
    sys.path[0] = os.path.dirname(os.path.abspath(script))
    for _ in steps():
        try:
            runpy.run_path(script, run_name="__main__")
        except SystemExit as leaving:
            if leaving.code not in (None, 0):
                raise
        gc.collect()  # closes the files that the script left open, as its exit would
        if "ROOT" in sys.modules:
            sys.modules["ROOT"].gROOT.CloseFiles()


if __name__ == "__main__":
    main()
