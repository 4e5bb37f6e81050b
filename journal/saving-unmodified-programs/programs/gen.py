# The Pythia generator, with one growing output.
import sys

import pythia8

p = pythia8.Pythia(sys.prefix + "/share/Pythia8/xmldoc", False)
for s in ("Beams:eCM=13000", "Top:all=on", "Print:quiet=on", "Random:setSeed=on", "Random:seed=7"):
    p.readString(s)
p.init()
with open("out", "w") as out:
    for i in range(4500):
        if p.next():
            print(i, p.event.size(), p.event[p.event.size() - 1].pT().hex(), file=out)
