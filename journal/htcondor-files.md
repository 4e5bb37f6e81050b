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

## The exact rules in release 0.7

| Keywords | Notes |
|---|---|
| `executable`, `transfer_executable`, `shell`, `arguments`, `environment` | Old and new quoting. A relative executable that is not transferred must be among the inputs, or on an image's `PATH`. |
| `initialdir`, `input`, `output`, `error` | The two streams are also kept as the job's logs. |
| `transfer_input_files` | Local files and folders; `dir/` sends the contents. Each job sees only its own. A link to another folder is a link in jobs that get both, and a copy in the others. No URLs. |
| `transfer_output_files`, `transfer_output_remaps` | Without a list, new and changed files at the top are kept. A path outside the job's folder keeps its last element, or all of it if two would clash. Of two files for one name, the second gets `.1`. A remap may name a file in a listed folder, but not the result of another remap. |
| `output_destination` | One for all jobs: `NAME:FOLDER`, or a URL under that of a destination. The files arrive in `JOB/files/` there. |

HTCondor's other spellings, such as `WhenToTransferOutput` and `stdout`, work too, if the main one is not defined. Jobs see `_CONDOR_SCRATCH_DIR`,
`_CONDOR_JOB_IWD` and `TMPDIR` as their directory, and a `_CONDOR_JOB_AD` with `ClusterId`, `ProcId` and `RequestCpus`.
`tess retry TASK --send FILE` replaces that input or executable, and `$(Cluster)` stays the first task's id.
A new file arrives in the folder that it lies in, if jobs transfer that folder, and else at the top. There it is refused if any input has its name.

- `queue N`, `queue [N] VAR in (...)`, `queue [N] VARS from FILE` or `(...)`, and `queue [N] VAR matching [files|dirs] GLOBS`,
  each with an optional `[slice]`. A file may have several, and up to 1,000,000 jobs or 64 MiB of their descriptions.
- As in HTCondor, a row of a `from` file that starts with `#` is a job, and a folder that matches ends in `/`.
- `$(NAME)` and `$(NAME:default)`; `Cluster`, `Process`, `Item`, `ItemIndex`, `Row` and `Step`, unless the file defines them.
- As in HTCondor, `Process` starts again when the `executable` line changes, and later jobs have the first one's `environment` under their own.
- `$ENV`, `$INT`, `$BASENAME`, `$DIRNAME`, and `$F` with `p`, `n` and `x`.
- `include : FILE`, and `if`, `elif`, `else` and `endif` on `defined NAME` or a truth value.

### What differs

- A job that exits non-zero has failed: it is tried again, and only its logs are kept.
- A macro that is not defined is an error, not empty text. Commands are never run to make a list.
- What HTCondor reads otherwise than it looks is refused, by line:

  | Written | HTCondor | Write instead |
  |---|---|---|
  | `$(shift:-5)`, `$(date +%s)` | Leaves it as text | The default as a macro; `$(DOLLAR)` for a `$` |
  | `$Fn($(file))` | Gives the whole path | `$Fn(file)` |
  | A keyword that the first job has, and that is empty for a later one | Uses the first job's | `arguments` in double quotes, or two submit files |
  | `arguments` without quotes, after a first job with quoted ones or none | Uses the first job's | Double quotes for all |
  | An empty line between the rows of a `from` file | Queues a job for it | No such line. Those at the end are ignored. |
  | A queue variable after its statement | Gives nonsense | A new definition |
  | `$(Cluster)` after the executable has changed | Gives another number | Two submit files |
