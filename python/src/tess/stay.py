"""Run an unchanged script once for each step, as a fresh python3 would: python3 -m tess.stay SCRIPT ARGUMENT..."""

import sys

from tess import fresh

if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    del sys.argv[0]
    fresh.run_steps()
