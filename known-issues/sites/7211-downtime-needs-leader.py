#!/usr/bin/env python3
"""Right: jobs have left a host when its announced downtime begins, even if its region has just lost touch with the matchmakers.

This is downtimes-check.py with FAULT=cut. With CONTROL=1 there is no fault.
"""

import os
import sys

os.environ["FAULT"] = "" if os.environ.get("CONTROL") == "1" else "cut"
os.execv(
    sys.executable, [sys.executable, os.path.join(os.path.dirname(os.path.abspath(__file__)), "downtimes-check.py")]
)
