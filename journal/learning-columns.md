# Learning which columns a task reads

Few people will type `--columns`, and a list goes stale. A task's first jobs show what it reads. The question was how to carry that over to its other files.

## Offsets do not carry over

For pairs of files, a thirtieth of the branches was drawn 50 times. The cells are the median share of the second file's 16 KiB blocks that the first file's foretell.
The real files are from scikit-hep-testdata, each copied by ROOT into two halves, since no two large files of one dataset were at hand.

| Pair | By offset | By offset, scaled to the size | The columns' share of the second file, over that of the first |
|---|---|---|---|
| A NanoAOD's 947 branches with drawn values, two seeds, 415 MB each | 0.19 | 0.24 | 0.97 to 1.03 |
| `uproot-metadata-performance.root`, 1,826 branches, 47 MB each | 0.12 | 0.17 | 0.94 to 1.09 |
| `uproot-FCCDelphesOutput.root`, 310 branches, 22 MB each | 0.69 | 0.91 | 0.88 to 1.09 |
| A tree of `uproot-issue-208.root`, 426 branches, only 0.5 MB each | 1.00 | 1.00 | 0.90 to 1.22 |

Each pair had the same branches, so names foretell every block. They carry across datasets too: two NanoAODs of different years share only 610 of 947 and 1,826 branches, but 32 of a typical analysis's 33.
A selection's size carries over to about a tenth in the large files, which is what the planner needs.

## Who names the branches

The pilot does. It sees each read, by all three ways of streaming, and the program has just pulled the file's description into the region. Sending offsets to an origin would have needed a new call and a working origin.
The leader asks a task's first 16 attempts, and then one in 64, so that the others cost nothing. A lesson is not logged, since it can be learnt again.

## What counts as read

The simple rule is that a branch is wanted if one of its baskets was read. Real readers break it:

| Seen | Rule |
|---|---|
| `TTree::Draw` reads the first basket of every branch, so everything would be learnt. | First baskets speak only for want of later ones. If most were read, the name `(first baskets)` is learnt, and stages just those. |
| Given a path, ROOT reads what lies between near baskets. | A column counts if half of its bytes were read, in the stretch of the file that was. |
| uproot leaves the 8 bytes of checksum after an RNTuple's page, so at first no page counted. | Those need not be read. |
| RNTuples store equal pages once, so reading `Jet_pt` seemed to read the sizes of other arrays. Their names then selected their values too: 499 kB for 324. | `NAME/.` selects only a collection's sizes. |

Jobs last an hour, so a lesson cannot wait for the end. But half a lesson makes jobs look ready whose data is half there. A running job therefore teaches only once it has reached
a second cluster and two looks agree. One that is stalled can still agree with itself; its later looks add the rest.

Lessons only add. Each new selection makes the task's files look cold until they are ordered again, so a pilot teaches only what adds a hundredth to the bytes that are staged.

## What it gains

On the 121 sets of columns of one `columns` night, a finished job taught exactly its set every time, and one that was a quarter, half or three quarters through never taught a column too many.

`e2e.TestOnlyTheColumnsThatRealProgramsReadAreStaged` runs four jobs in turn that read a tenth of each file:

| Program | Share of the files that came | Of that, staged |
|---|---|---|
| uproot or RDataFrame, columns named | 0.115 to 0.119 | all |
| uproot, one of its two columns named | 0.119 | 76% |
| uproot on RNTuples, none named | 0.112 | 52% |
| `TTree::Draw`, none named | 0.228 | 50% |

**Learning needs jobs to spare.** In [replays at a twentieth of the scale](finding-columns.md#the-night-columns-on-real-processes) a task has about four jobs, and the night took 1.98 to 2.46 times its bound, against 1.17 to 1.76 with names and 2.60 to 3.52 on release 0.6.
In virtual time at `--scale 1`, seeds 1 and 2, it took 1.13 against 1.06.

In two of those three replays, a fifth to a third more bytes entered regions than in the model. In the one that was looked into, the excess was about what regions copied from each other. Why they did is not known.

Not tried: starting from what the same user's last task read. It would help small tasks most, but a guess that only grows would have to shrink.

## The exact rules in release 0.7

Without `--stream` your program has not agreed to wait for its input. So a run whose reads are held up for 0.5 s in all is not kept.
Every attempt after a job's first then gets whole copies, as do the pieces cut from it. If your program has no deadline of its own, add `--stream=file` to spare it that.

`--columns` may repeat, and its names may take up to 64 KiB. A name that a file lacks is passed over, since triggers come and go.
The file's header, its list of keys, its classes and the tree's own record are always staged.

Pilots watch which bytes the first jobs of a task read, and then one job in 64, and name the branches that those belong to. A job
tells when it ends, or once it has reached a second cluster of entries and its columns have stopped changing. Until then, the task's jobs fetch as they read, and only as many start as the link can feed.
So name the columns of a task that has only a few jobs.

What is learnt only grows, so a task over data and simulation ends with the columns of both. A branch that is read in fewer than half of its baskets is
not learnt. If ROOT reads the first basket of every branch, as `TTree::Draw` does, that is learnt too. A new leader learns again.
