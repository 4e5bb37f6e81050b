# Ranges of entries

An event loop over one file could not save: reclaimed after 4 minutes, it lost all 4. Physicists will not write checkpoints, but every
reader of ROOT files takes a range of entries. The questions were who knows the count, and who chooses the ranges.

## Who cuts

| Option | |
|---|---|
| Count at submission, and put ranges in the plan | Submission would read every file, cold ones across the link, before it could answer. No rate is known then either. |
| Count in the first job, and log the ranges | A new logged command for each file, and the control plane learns about ROOT. |
| Steps in proportion to the file's size, joined by the pilot | The first plan. A slow loop over a 200 kB file would be one step. |
| **10,000 steps for every file, joined by the pilot** | Chosen. Step k stands for the entries from ceil(N k / 10,000). |

The boundaries depend only on the file, so pieces and attempts agree on them without talking, and "each step once" becomes "each entry
once" with no new rule in the queue. The price was that saves and parts had to list runs of steps, not single steps. A fixed
`--entries-per-step` uses the same formula on whole ranges, which is why a file may have at most 10,000 of them.

Snapping boundaries to clusters was planned and not built. A cut inside a cluster unpacks one cluster twice, at most a few tenths of a second in a
range of five minutes. In the benchmark's cut files, bytes read rose from 572 to 581 MB. Files written by uproot do not record clusters at all.

## Sizing

A run's time is a start plus something for each entry. Scaling the last run as if it were all entries errs short, whatever the start, so
the rule needs no model: the next range is the last one times nine tenths of the interval over its time. It converges from below.
With a start of 0.3 s, 10 ms an entry and an interval of 3 s, runs took 0.4, 0.8, 1.6, 2.3 and 2.6 s.

- The first range is 1/256 of a file. Larger risks more than an interval on a slow file; smaller costs more starts.
- A start longer than the interval would shrink ranges to nothing under that rule. So the start is estimated from two runs of different
  sizes, and used for one thing: a run is never aimed at less than twice the start.
- Running the whole file and cutting it only if it overran would cost quick programs nothing, but wastes a whole interval on every slow one.
- What is learned stays on the pilot, by task, dataset and labels. A new pilot pays two or three short runs again. Sending the rate
  through the leader would spare them, but machines differ in speed, and the first run would then be the one that might overrun. Not built.
- Making all of a piece's runs equal looked tidy, and put the typical step at 3.6 s for an interval of 5. Evening out only the last two made it 3.8 s, in one run each. The rest is the tenth held back, trial ranges and the ends of pieces.

## Reading the count

groot 0.39 reads the container. Its `rtree` package decodes every branch, and cannot read an RNTuple of format 1, so tess takes `fEntries` from the head of the
unpacked key, and adds up the cluster groups in an RNTuple's footer, which groot unpacks. The file's class descriptions are hidden
from it: a count needs none, they go into a registry that only grows, and groot refuses versions newer than itself.

groot allocates whatever a file's header says, and in Go running out of memory cannot be recovered from. One damaged file would have killed a
pilot and its other users' jobs. So it runs in a helper process with a limit, which asks the pilot for blocks and ends after 3 s without work.

Linking it costs every role 6 MB of binary and about 100 more page faults at start. `tess --help` went from 16.5 to 18.1 ms of CPU time,
and a sandbox's supervisor from 9.2 to 9.7 ms (medians of 150, on a busy machine).

## The exact rules in release 0.7

- **A range lasts about `--save-every`** (5 min). A machine's first range of a task is 1/256 of a file, and each later one is sized from the
  time that the last took, to fill nine tenths of the interval. So ranges differ from run to run. None spans two files, or is less than 1/10,000 of one.
  If the program takes over half the interval to start, ranges last twice its start.
- **Up to 32 MiB are first tried as one range,** which spares a quick program two starts. If that is not done in 30 s, it is killed and the small range follows.
  This is not done with `--preview`, `--sample` or a `--save-every` under 5 min, nor where failed steps may be left out.
- **`--entries-per-step N`** makes them `0` to `N`, `N` to `2N` and so on. A file may have at most 10,000.
- A file with no entries gets one step, from 0 to 0. A file that is not ROOT's, is cut short or lacks the tree fails its job, with its name and the trees that it has.
- **Copy a file's other trees, such as `Runs`, only when `{first}` is 0.** Otherwise the sum of weights is counted once for each range. A job fails, with the tree's name, if two ranges of one file
  each return a ROOT file with a whole copy of one of its trees. That is a tree of the same name and length whose columns start with the same numbers, so a range may write its own sums under that name.
  Copies under another name, of histograms, or in other formats are not noticed.
- The pilot reads the count through the caches, with [groot](https://go-hep.org). Add `--stream`: otherwise each machine that runs a part of a file fetches all of it.
- The grid counts 10,000 steps to a file, and `tess show` names a piece by those: steps 10001 to 15000 are the first half of the second file.
