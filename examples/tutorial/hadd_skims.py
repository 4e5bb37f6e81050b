"""Merge as hadd does, though some parts have an RNTuple with no entries, at which the hadd of ROOT 6.38 aborts.

python3 hadd_skims.py OUTPUT PART...
"""

import shutil
import subprocess
import sys
import tempfile

import uproot


def entries(path: str) -> dict[str, int]:
    """Return the number of entries of each RNTuple in a file."""
    with uproot.open(path) as file:
        return {name: file[name].num_entries for name in file.keys(cycle=False, filter_classname="ROOT::RNTuple")}


def copy_without(path: str, names: list[str], copy: str) -> str:
    import ROOT

    shutil.copyfile(path, copy)
    with ROOT.TFile.Open(copy, "update") as file:
        for name in names:
            folder, _, last = name.rpartition("/")
            file.GetDirectory(folder).Delete(last + ";*")
    return copy


def add_empty(name: str, like: str, output: str) -> None:
    import ROOT

    folder, _, last = name.rpartition("/")
    reader = ROOT.RNTupleReader.Open(name, like)
    model = reader.GetDescriptor().CreateModel()
    with ROOT.TFile.Open(output, "update") as file:
        ROOT.RNTupleWriter.Append(ROOT.std.move(model), last, file.GetDirectory(folder)).CommitDataset()


def main(output: str, *parts: str) -> None:
    counts = [entries(part) for part in parts]
    with tempfile.TemporaryDirectory() as scratch:
        given = []
        for i, (part, count) in enumerate(zip(parts, counts, strict=True)):
            empty = [name for name, number in count.items() if not number]
            given.append(copy_without(part, empty, f"{scratch}/{i}.root") if empty else part)
        subprocess.run(["hadd", output, *given], check=True)
    merged = entries(output)
    for name, part in {name: part for part, count in zip(parts, counts, strict=True) for name in count}.items():
        if name not in merged:  # it is empty in every part
            add_empty(name, part, output)


if __name__ == "__main__":
    main(*sys.argv[1:])
