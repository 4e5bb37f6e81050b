# A tree that every range copies

## The problem

A skim copies its file's `Runs` tree, which holds the sum of weights. With `--entries` the program runs once for each range, so the tree is copied that often.
An independent model tester found it: over four files whose weights add up to 159,700, two runs gave 1,077,762 and 799,104, and one here gave 797,144.
Every step was counted exactly once, so no promise was broken, and every cross-section from that skim was wrong by a factor that changed from run to run.

## Options

| Rule | Why not |
|---|---|
| A line in the manual | It is still silent. |
| Refuse `--entries` for a file with a second tree | Every NanoAOD file has some, and most jobs return histograms. |
| Drop the later copies | tess would have to rewrite users' ROOT files. |
| Fail any range but the first that returns a copy | It needs no memory, but fails a program that copies in the last range. |
| Same name and count in two ranges | `Runs` usually has one entry, and so has a `Runs` with a range's own sums, which is the other right way to write a skim. |
| Two ranges' trees are equal to each other | With unit weights and `--entries-per-step`, so are the ranges' own sums. |
| Equal bytes to the input's | A copy has other baskets and compression, often other types, and with uproot 5.7 another format: `file["Runs"] = ...` writes an RNTuple. |
| **Same name and count, and no number that differs from the input's** | Chosen. |

## What was built

After a run that had only part of a file, the helper process that counts entries lists the trees of each output that starts as a ROOT file does. Only if one has the name and count
of one of the input's does it read the first 64 numbers of each column of both, as 32-bit floats. groot reads TTrees. It cannot read RNTuples, so `rntuple.go` reads their first pages, by the format's specification.

- A tree is a copy if no shared column differs, and one side has all the other's columns. So a copy of only the sum is one, and so is a copy with a column added. A range's own tree that shares only the run's number is not.
- Where nothing can be read, as in a tree of classes, the name and count decide. A wrong failure there is mended by renaming a tree, and a wrong pass would never be noticed.
- A wrong guess: that columns could be compared by name alone. A TTree has a branch that counts each array, and an RNTuple need not, so a whole copy with one added column passed. Such branches no longer count.

Only the attempt that runs a range may read its input, and pieces run in any region. So each run's entry in the save's note lists what it has copied, and the lists are compared wherever two meet:
after each run, so that a job fails at its second range, and before outputs are joined. No file is shared between two jobs' ranges. The job fails, and not the step, since `--skip-failed` would leave out every range but the first.

## Cost

`go test -bench LookingForCopies ./internal/data/rootfile`, one run on a busy 32-core AMD EPYC VM: 0.3 ms for a ROOT output with no suspect, and 2.7 ms with one. Starting the helper, if it has been idle for 3 s, comes on top.
Comparing the 947 branches of a public NanoAOD `Events` with itself took 0.34 s. Other outputs cost a read of four bytes. The binary grew by 1 MB.

## What it misses

- A copy inside an archive or another format. Renamed and partial copies, and histograms, were missed until [a later fix](bugs/3309-weights-counted-for-each-range.md).
- Ranges that a pilot of 0.6.0 ran or saved, and `--slices`, where tess does not know what a file is.
