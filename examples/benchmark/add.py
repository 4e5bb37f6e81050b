"""Add arrays: add.py OUTPUT PART..."""

import sys

import numpy as np

np.save(sys.argv[1], sum(np.load(part) for part in sys.argv[2:]))
