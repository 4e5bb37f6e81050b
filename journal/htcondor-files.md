# HTCondor submit files run through a script

## The problem

A submit file gives each job its own executable, input files, standard input and output names. A tess task has one bundle, one
command and one list of outputs.

## Options

| Option | For | Against |
|---|---|---|
| Give listed jobs their own bundles, outputs and redirections | No shell in the job. | Four features in the queue and pilot that only this would use, and an upload for each job. |
| Send everything to every job | Nothing to build. | Inputs of the same name collide, and a job that globs its directory sees other jobs' files: a wrong answer. |
| **One bundle, and a small script that sets up each job** | All in the client. A file that many jobs use is sent once. | Every machine fetches the whole bundle and unpacks it for each job, so it suits small inputs only. |

Only the last was built.

## What real files showed

The parser was tried on the 55 examples with a `queue` statement in HTCondor's users' manual and `condor_submit` page, and on the
16 submit files of eight OSG tutorials. Fragments were given an `executable` line. None is kept in the project.

| | Manual | OSG |
|---|---|---|
| Accepted | 5 | 8 |
| Stopped only at a file that the example does not come with | 21 | 4 |
| Refused: the docker, java or parallel universe | 14 | |
| Refused: `requirements` beyond `Arch` and `OpSys` | 5 | 2 |
| Refused for another named cause, such as `rank`, GPUs, cron, a URL or a command's output | 10 | 2 |

The three files of OSG's quickstart were also run on a local grid, and left the files that they name.

The first pass refused three things that it should not have: `max_retries`, which the manual's own quick start uses; `queue 15*1000`;
and images under `/cvmfs`, which five of the OSG files name. It also suggested `request_cpus` for `request_gpus`. I had taken
`+JobDurationCategory` to mean 10 and 20 hours; those are the expected times, and OSG's limits are twice that.

An unknown name cannot be refused on sight, since it may be the user's macro. It is refused at the end, if nothing used it.
