# A small night of real programs

## The problem

[The real night](real-night.md) charges for starts, software and saves, but most of its figures were assumptions. Replays cannot test them, since their program is a stand-in and their lease is shortened.
So a model tester ran one small night with ROOT, a conda environment, files of 2 GB and the lease of 60 s.

**Every result was right. The model is too kind to RDataFrame's start, by up to 3% of the work, and too harsh on pieces, merges and resumes, by up to 1.3%.** The night also found a regression, bug 5580.
Neither the model nor the product has been changed yet.

## Method

The build was `b105ed85`, on a shared 32-core Xeon whose load was 19 to 65. A figure such as 9.3/9.0 is seconds of wall time and of CPU time.

| | |
|---|---|
| Grid | `tess up --regions 2 --caches 1 --cache-size 3600MiB`, with `link: 1Gb/s` for each region. The servers and the archive were on tmpfs. |
| Pilots | One in each region, with `--slots 3 --disk 20GB`, on ext4, isolating and tracing. |
| Software | `tess software add` of a conda environment with ROOT 6.38: 51,271 files and 2.95 GB. It sent 1.02 GB, in 18/55 s. |
| Files | Two of 1.96 and 1.97 GB, with 2.6 million entries each. They are `hadd` of copies of 200 NanoAOD events of CMS open data, from scikit-hep-testdata, first joined 25 at a time and compressed again. |
| Programs | RDataFrame from Python, with four expressions and four histograms; a PyROOT loop; a compiled loop over the jets, muons and electrons. Each printed both clocks after each phase. |
| Work | Five probes on an empty grid, and then 24 jobs of three users: 11 with `--entries` and `hadd`, 10 on a whole `{input}`, 2 on a whole stream, and a PyROOT loop with a seeded generator under `--auto-save --save-every 1m`. |
| Faults | The pilot that had the saved job got `SIGTERM` after 142 s. Its successor got `SIGKILL` 100 s after it began. Each was replaced by an empty one. |

The night took 7m11s, and `tess grid --report` gave 1.53 times its bound. That says nothing of the planner. Slots were often idle in the first 86 s, because of the probes and of a mistake in the script, and one job ran alone at the end.

**All 24 results equalled a direct run in every bin,** as did six more afterwards, and each job's ranges covered its file exactly once. The events repeat, so the loops also filled a histogram of entry numbers.
The saved job was resumed twice. The reclaim stopped three attempts and the kill three.

## What things cost

| | Measured, in s | The model charges |
|---|---|---|
| A job of `true`, from binding to commit | 0.04 | |
| Software, new to the region | 9.5, and 14 of the pilot's CPU | 870 MB over the links, which here is 7 s |
| Software, in the region but new to the machine | 9 to 10 in the night and 11 to 19 afterwards, and about 20 of the pilot's CPU | Those bytes over the site's link, and no unpacking |
| A job that only imports ROOT, cold and then warm | 11.6/1.7 and 1.9/1.6 | |
| Start of the compiled loop, to its first entry | 0.9/0.55; directly 0.5/0.5 | 2 for each step |
| Start of the PyROOT loop | 2.5/2.0; directly 1.6/1.6 | 2 |
| **Start of RDataFrame** | 8.8/8.4 to 10.4/9.7 as tasks' medians, of which 6 to 7 is compiling; directly 9.0/9.0 | 2 |
| Trial ranges | Two more starts whenever a machine meets a new task or label | Nothing |
| From a piece's binding to its program | 0.2 | 13.7, which is the mean job over 150 |
| A merge of 4 to 6 files of histograms | 0.7/0.43 to 1.2/0.50 | 15.7 |
| `hadd` of trees, run directly | 6.8/6.8 for each GB | Nothing |
| 2 GB into a cold region | 16.7, at 118 MB/s, with no slot held | The link's rate |
| 2 GB from the cache to the pilot | 1.1, and about 2.4 of the pilot's CPU; nothing for the next job | The cache's and the site's rates, and no CPU |
| From notice until an image of 209 MB was saved and the job handed back | 1.2 | Its pause, packing and bytes |
| Resuming that image, with the software there | 0.65 | 30, and its bytes |
| From the kill to its jobs' next bindings | 37 to 48: half a lease, since the connection broke, and then a free slot | A lease |

Trial ranges matter to short jobs. RDataFrame over a whole file took 13 to 16 s. With `--entries` it ran ranges of 10,082, about 250,000 and 2.3 million entries, and took 34 to 40 s.

### A wrong guess about streams

In the night, the compiled loop took 50/44 s on a stream and 38/38 s directly. I nearly put that down as 15 s for each streamed GB, which would have been 2% of the real night.
But those runs were minutes apart on a busy machine, and the file was cold. Side by side, on a warm file of which it reads 574 MB, the gap is gone:

| The loop alone | First | Second | Third |
|---|---|---|---|
| Directly | 35.2/35.1 | 38.2/38.1 | 35.8/35.8 |
| On a staged copy, traced | 35.0/34.9 | 38.2/38.0 | 36.8/36.6 |
| With `--stream=root`, traced | 35.3/34.5 | 38.9/38.2 | 36.6/36.0 |

The pilot spent 1.6 s of CPU on each pair of jobs. So tracing and streaming cost this program about 1%, which three runs cannot tell from nothing.

## What each difference is worth

The counts are means of `tessbench generate real-night SEED DIR --full-size --scale 2`, on seeds 5581 to 5586. Such a night has 2,000 slots and 45.5 million core-seconds of work.
Counting each once for each of its cores, it has 136,000 steps, 14,700 jobs of steps, 7,700 other jobs, and 4,100 jobs that bring ROOT. It copies 101 TB whole, and streams about 60 TB.
So **each second of a program's start is 0.32% of the work.**

| If the model charged | Change, as a share of the work |
|---|---|
| RDataFrame's 9 s for every start | +2.2% |
| The PyROOT loop's 2.5 s, or the compiled loop's 0.9 s | +0.2%, or −0.3% |
| Two trial ranges for every job of steps | +0.6% at 9 s, and +0.1% at 2 s |
| Unpacking ROOT, even at each of such a job's 2.2 bindings | At most +0.4% |
| The pilot's CPU for copies, at 1.2 s/GB | At most +0.3%, since kept inputs spare some |
| The pilot's CPU for streams, at 2.8 s/GB or less | At most +0.4% |
| `hadd` over all outputs of steps, 2.1 TB | +0.03% |
| Under a second for a piece, a merge or a resume | Up to −1.3%, which is all that its table calls "Starting" |

The pilot's CPU costs slot time only on a machine that has no spare core.

The model then ran those six nights with `start_s` at 2 and at 9. The time to 90% of the work went from 1.052 to 1.068 of the bound, which is +0.017 ± 0.006, paired.
The finish went from 1.44 to 1.37, or −0.07 ± 0.06. That is the noise of the last jobs, and six nights cannot show so small an effect on it.

## What the model should change

1. **Draw a start for each task,** from 1, 2.5 and 9 s, and add the two trial ranges. The mix is still a guess, since nothing here says how many tasks compile their expressions or stay up.
2. **Charge a piece, a merge and a resume about a second,** beside their bytes and the program's start. Their 13.7 and 30 s come from the mean job and the notice, and were never measured. They make cutting and moving look dearer than they are.
3. Give software a floor of 10 s on each new machine, and make ROOT's 1.02 GB.

The first two partly cancel. All are small beside what [archives and uneven lengths](real-night.md#what-each-assumption-was-worth) were worth. The scenario is frozen, so change it only together with new baselines.

## Bugs

**5580: a small pilot unpacks its software again for every job.** A pilot keeps unused software in a tenth of its `--disk`, and beyond that only the last job's. Here it deleted ROOT whenever its last job ended, if that job had sent a file too.
The commit waited for the deletion. These are jobs that import ROOT, with `--send`, one after another on a pilot of one slot:

| Pilot | Binding to commit, s | The pilot's CPU, s |
|---|---|---|
| This build, `--disk 20GB` | 14.7 to 17.2 | 17 to 20 |
| This build, `--disk 40GB` | 2.1 to 2.3 | 0.1 |
| 0.8.0, `--disk 20GB` | 2.4 to 2.8 | 1.1 |

The likely cause was read from the code, and not bisected. `local.Items.Release` spares the items of its last call. Since [only what was used is checked](checking-what-was-used.md), the software and the sent files are released in two calls, so the second evicts the first.

**5581:** the reclaimed pilot exited 32 s after a notice of 30 s. It handed its last job back at 25 s, and then removed its files. The killed pilot's successor took 9 s to ask for work, and the killed one's files were gone by then.

**5582:** while a pilot unpacked software, `tess why` said that the job was "waiting for its inputs to reach region r0", although they were there.

## What was not tried

- It was one night on one machine, with no delay on the links and no limit on the archive. Files came from memory, so a start from a cold disk will take longer.
- The jobs took seconds to minutes, and most steps were far shorter than five minutes. The shares above are arithmetic, and the model did not play this night.
- Real analyses compile many more expressions than four, and experiments' frameworks may take longer still to start. So 9 s is no ceiling.
- There was no `--stay-up`, `tess.map`, uproot, container, GPU, job of several cores, large output, checkpoint of a program's own, or image of gigabytes.
- The pause of a save and its packed size were not measured. Only pilots failed, and a kill that closes no connection was not tried.
