# An answer that sharpens

An independent model tester ran an ordinary analysis. Over halfway through, `get --partial` fetched nothing, since a map's jobs are large and commit at the end,
and `max_jobs=1` ran the whole dataset. The aim was a first partial result within 5 s on a busy grid with warm data, at under 2% of the task.

## Where the finished steps are read

| Option | |
|---|---|
| Pilots send outputs up with their requests, as they do live logs | Histograms are megabytes, and all would pass through the leader. Finished pieces have no pilot. Not built. |
| A job on the grid merges what there is | It needs a slot and a start of Python for each look, and applies a user's merge twice. Not built. |
| **The client reads saves and parts from the caches** | Every finished step is there already, and has passed the checks on its run. A task that nobody watches pays nothing. The client must reach the caches. |

Listing a job's saves and then fetching one would lose a race whenever steps are shorter than the client's round trip. So one request finds the newest and reads it,
and names the contents that the client has. An attempt's capability can also write and delete, so watchers have a claim of their own.

No step counts twice because of one rule in the client: a run is taken only if it shares no step with one that it has. Any attempt's run of some steps is right,
even a racer's or a stale one's, so the log need not be asked which counts. Keeping the older run means that the share never falls when a cache is wiped.
Where two attempts cut differently, a gap of a run or two stays until the job commits.

The share was first weighed by bytes wherever no pilot had opened a file. Small files are mostly header, so the first test had to allow an error of 70%.
The command now counts the other files itself when there are at most 64. Beyond that it would pull megabytes for each to a laptop.

## Early ranges

Ranges last 4.5 minutes after one trial of 1/256 of a file. That trial gives a first value as early as anything could, and then nothing for minutes. With `preview` they last a second, and then a
third of the time so far, which is about 20 more steps in ten minutes. They never last under 50 times a step's fixed cost, nor under 4 s for each megabyte of output.

I had assumed that a step of a program that stays up costs milliseconds. A columnar function with 20 variations costs about 0.5 s a call on a busy machine, however few its events.
Learning that takes two short runs for each pilot and dataset, and those are most of what `preview` costs.

## Spreading

Jobs started in order, and stayed whole while others waited, so with more datasets than slots some showed nothing for half the task.

| Option | |
|---|---|
| Cut a short first piece from every job | Each dataset needs its own start of Python, so a small map would start twice as many. Not built. |
| **The pilot gives up its other steps if they are long** | It knows its start and its pace. The job must be 25 starts long to give way to a dataset, and the piece 100 to give way to other files. |
| Rank untouched parts higher on the boards | Built. A task's jobs can be on different boards, and the rest of an urgent one then still went first. It also changed the order among users. |
| **The task wins a slot as before, and gives it to its most untouched part** | It takes less code, no task gains a slot, and other tasks' nights are unchanged. |

With six datasets on four slots, all had a value after about 10 s in some runs and after 115 s in others. I blamed the boards, and then the threshold, which was relative to the piece. Both were faults,
but the slow runs stayed. An empty file had been first to reach the cache, and its piece counted as the dataset's beginning. With that mended, six runs of six took under 20 s.

## Samples

Whole files would read least, but 1% of twelve files is no sample, and the scale would not be known. So every file gives its share. Ten stretches in each made a 1% sample
take 25 s where all took 41 s: 180 calls at half a second. Stretches now come to about 32 in a task, and at least one in a file, which took 11 s on the same busy machine.
The price was that a small dataset's sample changed when files joined its task, so [every file now has eight](bugs/4022-sample-follows-other-files.md). Entry 0 is never taken, since a program would copy all of a file's sum of weights with it.

## Against the aim

`examples/benchmark/preview.py` has three datasets of six files, 3.6M events in all, and a function with 20 variations, on four slots. For a first look, other jobs hold every slot and one ends each second.
All figures are from a shared 32-core machine. On a quiet one, six runs passed a limit of 100 s that I had set, and left no output; I do not know why they were slower there.

| | `preview=False` | By default |
|---|---|---|
| First value, at a load of 40 to 70, over two versions | 3.6 s | 2.7, 3.7, 4.1 s |
| First value, at a load of 220 | 5.1 s | 3.0, 5.1, 6.5 s |
| Jobs' CPU, on two grids at once | 166, 158, 144 s | 172, 163, 157 s |
| Wall time | 80, 70, 54 s | 79, 69, 61 s |
| Calls of the function | 47, 47, 45 | 61, 57, 59 |
| A trivial map, median of three | 1.7 s | 1.4 s |

So the first value is within 5 s unless the machine is overloaded, and `preview` adds nothing to that: it gives the later values, and the spread. A look takes under 0.1 s.
The cost is 3 to 9% of this small task, and misses the aim. It is some twelve more calls, so I expect under 2% from about ten core-minutes on these slots, but have not measured that.
What one pilot learns of a call's fixed cost could be shared among datasets, which would spare about half of them.

## The exact rules in release 0.7

`partial()` returns the reduction of the finished ranges, or `None`, and their share of the dataset's entries. `partials()` does so for each of several datasets.
No entry counts twice, whatever is killed, cut or raced. The share is below 1 until the value is the whole result, and only then is it checked.
It raises `TaskFailed` once the task has failed. `reduce` runs in your session, so a task that you take up in another needs `partial(reduce=...)`, unless it has the default.

Both read the jobs' saves, so your machine must reach the regions' caches; a warning says if it cannot. Each call fetches only what is new.
In a task of over 64 files, one that no job has opened is taken to have as many entries for each byte as the rest of its dataset. In a smaller one, so is any that cannot be counted within a second.

`tess.map`, or `--preview` with `--entries`, makes the first look come early:

- Ranges last a second at first, and then a third of the time so far. They are longer if a step is dear to start, its outputs are large, or the task has `--skip-failed`.
- Of the jobs whose data is warm, each dataset's first goes first, and then others at even distances.
- A long job leaves its slot after its first ranges, to another dataset or a distant part of its own.

That is no random sample, and no other job is stopped to make room. `preview=False` turns it off.

`sample`, or `--sample 1%` with `--entries`, runs that share of every file, in up to ten stretches at even distances, and in one if the task has 32 files or more. The same files always give the same entries.
`result()`, `wait` and `get` say that it is a sample. Its manifest, and those of later tasks, have `"sampled": true`, and are not `complete`. The share in `partial()` ends at 0.01.

A sample leaves out each file's entry 0, so a program that copies sums of weights only there copies none. Each stretch reads whole baskets, and cold columns are staged whole, so a sample saves more computing than reading.
