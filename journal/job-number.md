# What `--reuse` does with a job's number

## The problem

A new file moves later files into other jobs. Reuse is worth most if their steps still count, which is right only if no program depends on `TESS_JOB`. No system call shows that a variable is read.

Releases 0.7 and 0.8 searched for the name: in the command, sent files, software, archives inside those, and the site's programs that a run had opened. Each round of testing found another hiding place
([2531](bugs/2531-software-took-every-job-for-0.md), [4347](bugs/4347-compressed-code-lost-its-number.md), [4461](bugs/4461-other-archives-lost-their-number.md)). A name that is built as the program runs cannot be found at all.
Our own test expected jobs 0, 1 and 2 to print 0, 0 and 1, and our own Python package and C++ header built the name on purpose, to get past the search.

## The rule

A step's key holds everything that its program is told. So the number is told and is in the key, or with `--no-job-number` it is neither. The task's number is never told with `--reuse`.

| Option | Wrong answers | Costs |
|---|---|---|
| Search, as before | Any name that is built or packed in a new way | Reading all sent files and software, and the site's programs; a rerun when one is found |
| Never tell the number | `atoi` gives every job 0, so all may share a seed | Nothing |
| Always tell it, with no waiver | None | A file that sorts first reruns the whole dataset |
| **Tell it unless it is waived** | None that the user has not asked for | One more option for a growing dataset |

`tess.map` waives it by default. A function that runs at home has no number either, so it gets the same `KeyError` in both places.

## What followed from it

- A task without `--reuse` was told its own number, so it is no longer built on. The manual already asked for `--reuse` on the first run.
- Jobs of 0.8 may hold steps that another number made, so the recipe has changed and none is reused. A task of 0.8 that is still running takes only the planned steps of its own job's number.
- A client of 0.8 still searches. If it finds `TESS_TASK` its task is told that number and shares nothing, as it expects.
- A pilot of 0.8 puts the number before the withheld text, so tasks with the waiver wait for newer pilots.

The pilot's search, the tracer's report of opened files, and the client's search of sent files are deleted. Software is still searched for one path to its own folder, and only if a link gives it another.

**Tests.** The story `numbers` of `TestStepsThatHaveRunAreNotRunAgain` now demands 0, 1 and 2. `TestAJobThatIsToldItsNumberReusesOnlyJobsOfThatNumber`, `TestWhatWasToldItsTasksNumberIsNotReused` and `TestAJobIsToldItsNumberUnlessThatIsWithheld` are new.
