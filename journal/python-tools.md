# The wheel, futures, law and coffea

Physicists had to install a Go program and a Python package apart, and could use none of the tools that their analyses are written for.

## The wheel

The repository's root builds the package together with a static `tess`, which pip installs as it would a script. The wheel has 21 MB.
A Python entry point that starts the program was rejected, since every command would pay for Python's start. `python/` still builds the package alone, with no Go, as 0.6 documents. The root's `pyproject.toml` is a link to that one.
The package looks for the command beside its interpreter first, since a notebook's `PATH` often lacks its environment.

## The executor

A task for each call would be simplest, but would cost a command, an upload and a poll for each. So calls that follow each other share a task.
Each is still pickled at `submit`, by itself. Pickling a batch at once would be quicker, but a loop that changes a global between two calls would then give them all its last value, in silence.
Every job gets its whole batch, so a batch ends at 1,000 calls or 32 MiB, and the bytes grow only in step with the calls.

An exception is a result: the job commits it, and it is not tried again. `MemoryError` is left to the grid, which raises the request.
The record of names that a job looked for in vain is checked as for a map. The first version took it after formatting the traceback, and so blamed each error on a missing source file.

## law

law's own remote workflows render a shell script that runs `law run` on a shared file system or a remote store. A job here has neither, so the workflow is built on the executor, and carries local targets both ways.
The job makes its branch anew from the parameters. Sending only that branch's data was rejected, since `len(self.branch_map)` would be wrong in silence; sending the whole map to each job grows with the square.
So the job computes the map, and fails if its own entry or its targets differ from the caller's.
The first version replaced an output folder that existed, which would have deleted other branches' files. It now adds to it.
law's options for retries, resubmission and dashboards do not apply.

## coffea

The runner is a map for each sample, with no columns: its function opens the file's URL as virtual NanoEvents. Processors then need no list of columns, as with coffea's own runner.
The price is that no range can be repeated at home. Building NanoEvents from named columns would allow that, and was not built.

The tests ran with law 0.1.20, and with a checkout of coffea 2026.12, whose own `Runner` gave the same histograms.

## The exact rules in release 0.7

### The executor

Each call is a job. Calls that follow each other within 0.1 s share a task, up to 1,000 calls or 32 MiB of them.
The function and its arguments are sent as `tess.map` sends them, with the values that they have at `submit`.
The executor takes `software`, `python` and `setup`, and the options that say what a job needs, such as `send`, `env`, `cores` and `time`.
`grid.submit_on(fn, "run2026/a.root")` calls `fn` with a local path for each of those files of the grid, and runs where they are.

A future raises what its function raised, with the job's traceback as the cause. It raises `tess.TaskFailed` if the job crashed three times, or looked in vain for a file that you have.
It can be cancelled until its result has come, and it waits while the grid cannot be reached.

### law

A job shares no disk with you, so a branch's local inputs go with it and its local outputs come back, up to 1 GiB each way. That needs a machine that isolates its jobs.
Branches of such workflows that it requires run on the grid too, and `tess_files` exists only in a job. Only declared targets travel. A branch whose data or targets come out differently in its job fails, and says how.
