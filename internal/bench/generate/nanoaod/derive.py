"""Print the columns of a NanoAOD file, in order, with their bytes in a cluster of 30 MB.

    python derive.py nanoAOD_2015_CMS_Open_Data_ttbar.root > columns.txt

The sample has too few events to have written its baskets, so each column is compressed
here, with LZMA as NanoAOD's are.
"""

import lzma
import sys

import uproot

CLUSTER_BYTES = 30_000_000
CREDIT = """\
# Statistics of the tree Events in nanoAOD_2015_CMS_Open_Data_ttbar.root, which derives from CMS
# open data and is part of scikit-hep/scikit-hep-testdata (BSD-3-Clause, copyright 2018-2022 The
# Scikit-HEP Administrators). Written by derive.py: each column, and its bytes in one cluster."""


def compressed(branch: uproot.TBranch) -> int:
    raw = b"".join(branch.basket(i).data.tobytes() for i in range(branch.num_baskets))
    return len(lzma.compress(raw, lzma.FORMAT_RAW, filters=[{"id": lzma.FILTER_LZMA2}]))


def main() -> None:
    sizes = {b.name: compressed(b) for b in uproot.open({sys.argv[1]: "Events"}).branches}
    total = sum(sizes.values())
    print(CREDIT)
    for name, size in sizes.items():
        print(name, size * CLUSTER_BYTES // total)


if __name__ == "__main__":
    main()
