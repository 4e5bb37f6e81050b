import os
import time
from pathlib import Path

os.mkdir("d")
for i in range(10):
    Path(f"d/run{i}").write_text("1")
total = 0
for e in os.scandir("d"):  # one getdents gives all ten
    total += int(Path(e).read_text())
    Path(e.path + ".fit").write_text("1")
    time.sleep(0.8)
print(total)
