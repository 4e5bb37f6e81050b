# Programs that stay up, and tess.map

A PyROOT RDataFrame script over ten small files took 4.9 s as one process and 49 s with `{input}`: ten starts. With `--stay-up` and
`python3 -m tess.stay` it takes 11 s. What is left is ROOT's: it compiles each new graph in 0.5 s, and `hadd` starts once.

## The protocol

| Choice | Against | Why |
|---|---|---|
| Two named pipes | stdin and stdout, inherited descriptors, a socket | Children eat stdin and libraries print. Wrappers close descriptors. A shell cannot use a socket. Paths pass through Apptainer and `sh -c` unchanged. |
| The program asks, and asking means finished | The pilot sends, and the program confirms | One message, and the start can be told from the first step. |
| A flag | Offering the pipes to every program | Otherwise no process is alive while the pilot handles a sandbox's files, and most jobs should keep that. |
| Placeholders stay in the arguments | Sending each step's command line | Behind a wrapper, the program's arguments are not the command's. This way the same script also runs outside tess. |

Three ways to a wrong answer had to be closed. A program that asks and then exits has not done the step, so the pilot checks that the line was
read. An output that is still open may lack its end, as a PyROOT `TFile` does until it is rebound, so the pilot looks at the open files. And a
program that serves another job would keep a stale `TESS_JOB`, so that is unset and comes with each step.

A program waits 5 s for its task's next attempt on the machine. Without that, each piece that the scheduler cuts to even out a task's end would pay a
start. Any other attempt ends the oldest waiting program first, so that they never outnumber the slots.

## Making tess.map as fast as local processes

100 files of 20 MB, with 267 wanted baskets each, on 16 cores that also run the pilot and every server. CPU seconds, each change by itself.

| Change | Gain | |
|---|---|---|
| An uproot source of our own, against its `HTTPSource` | cache 4.0 to 1.7, pilot 5.8 to 3.5; wall 3.2 to 2.7 s | Kept. After one request for a single range, `HTTPSource` fetches it again and sends all later ones singly. |
| The pilot joins a reply's writes and reuses its buffers | pilot 3.5 to 2.7 | Kept. |
| glibc keeps freed memory | programs 32.1 to 28.3; on 2 GB files 73.6 to 69.1 | Kept. On a busy machine the same test had shown nothing. |
| Sending the package compiled | a merge 240 to 174 ms, of which numpy 164 | Kept. |
| Reading the next chunk in a thread | none: wall 2.5 to 3.0 s, against 2.6 to 2.9 | Dropped. Every core was busy anyway. Worth another try with caches far from the pilots. |
| `gc.freeze()` after the imports | none, on a busy machine | Dropped. |

A job has up to 128 files, since the scheduler cuts it to fit the slots and each job costs a merge.

The limit is the CPU. The small files' wanted bytes would take 0.21 s from disk, 0.07 s through memory and 0.13 s over loopback, and the large files' 0.64, 0.15 and 0.59 s. The plain
processes' CPU time over 16 cores is 2.3 and 6.4 s. Streaming adds 4 to 5 CPU-seconds for each, two fifths of them in the cache, which a real grid has on another machine.

Without `--stream`, a machine that lacks a 2 GB file fetches all of it before any range starts, though the analysis reads a quarter: 15.6 s, against 7.2 s once it has them.

**The lead over Dask is its allocator setting.** Dask starts its workers with `MALLOC_TRIM_THRESHOLD_=65536`, and as installed took 3.2 s for the small files against
tess.map's 2.7, and 9.8 s for the large against 6.6 to 6.8. With tess.map's settings given to Dask and the plain processes too, the small files took Dask 2.4 s, them 2.7 and tess.map 3.2.
Dask's workers have imported uproot beforehand and read local files, while each call of tess.map pays 0.6 s of imports, the streaming and a merge's start. Closing that would take
interpreters that outlive their task.

## Wrong turns

- uproot 5.7's `RNTuple.iterate` reads past `entry_stop` in its last chunk, which would have counted entries twice. The worker cuts an RNTuple's chunks itself.
- One run had tess at up to twice the plain time, with half the slots idle. The cache was 1.3 times the data, and running jobs may pin only half of a cache.
- In the same run the plain processes seemed slower than tess. Starting Dask had put `MALLOC_TRIM_THRESHOLD_=65536` in the benchmark's own environment, and they inherited it.

## The exact rules in release 0.7

The program is started with `{input}`, `{first}`, `{last}`, `{slice}`, `{seed}` and friends unfilled, and those loops fill them in its arguments. A command that has them in a variable, a redirection or a test, or goes on after `tess.stay`, is refused. Without `--stay-up`, or outside tess, they run once.

| | |
|---|---|
| Outputs | Are taken out of the working directory after each step. Nothing else is cleaned. One that is still open for writing fails the attempt. |
| Reads | With `--stream` it may read at any time, between steps too. |
| State | A step's outputs must depend on that step alone: start each with empty histograms. |
| The end | The program is killed once it has had no step for 5 s, or its slot is wanted. Code after the loop does not run. |
| Exit 0 | Finishes the step that it has read. It is started again for the next, which suits a program that leaks. Any other exit fails the attempt. |
| Other jobs | It may get steps of any job of its task with the same command, dataset, labels, environment and memory. So `TESS_JOB`, `TESS_PIECE` and `TESS_ATTEMPT` are not set; the loops above set `TESS_JOB` at each step. A command with `{job}` or `{inputs}` stays with one job. |
