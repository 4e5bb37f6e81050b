#!/usr/bin/env python3
"""Job 0 reads data from the archive, job 1 the one file of the upload `mc`, and both a calibration file of the archive.
Right (U6): their merge does not add simulation to data. CONTROL=1 leaves the calibration file out."""

import os
import runpy
from pathlib import Path

os.environ["HOW"] = "mix"
runpy.run_path(str(Path(__file__).with_name("1104-side-files-split-archive-jobs.py")))
