import glob
import os
import time
from pathlib import Path

os.mkdir("d")
for i in [7, 3, 9, 1, 5, 0, 8, 2, 6, 4]:
    Path(f"d/run{i}.txt").write_text(str(i))
fits = []
for f in glob.glob("d/*.txt"):
    fits.append(int(Path(f).read_text()))
    time.sleep(0.8)
for f, fit in sorted(zip(glob.glob("d/*.txt"), fits, strict=True)):
    print(f[5], fit, end="; ")
