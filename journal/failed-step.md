# Repeating a failed step

`run-local` began at a job's first step, which for a map may be a hundred files before the bad event, and `breakpoint()` ended in `BdbQuit`, since programs have no standard input.

**Which step.** The first step that an attempt had not finished was on record, but ranges are sized by each machine's timing, so that does not give the entries. Parsing them out of the reason would rest on a sentence.
The pilot now reports the steps of the run that ended it. For an attempt of release 0.6, which does not, the run goes to the end of the file.

**Where the shell runs.** Unpacking the step into a folder for the user's own shell would be simpler, but software lies at its own path only in the sandbox, images need Apptainer, and streamed inputs need the pilot.
So the session runs in the sandbox, untraced, since a process has only one tracer.

**Which terminal.** Handing in the user's own would let a colleague's job type into it. The session gets a new one, and `tess` copies between the two. Piped commands get a pipe, which has an end.

**Python.** A map is a zip application, so its worker starts `pdb` itself, from the hook that prints its traceback. Other programs run under `python -m pdb -c continue`.

A program that stays up is run once with its arguments filled in. With the real pipes, starting it a second time in the shell would look like the end of the step.

## The exact rules in release 0.7

`--failed-step` repeats the run of the program that last failed, with the same input, slice, entries and seed. If the job's merge failed, all its steps run first.
A job that has never failed is refused.

### Shells and debuggers

These go to the failed step even without `--failed-step`, or to the first step of a job that has never failed. For a merge they start once it has failed again.
They run inside the job's sandbox and image, so the debugger must be there, and they lift the limits on time and memory. They read your terminal, or commands that you pipe in.
If the session of a step ends with `exit 0`, every file that it made or changed is kept.

### Limits

- The step starts afresh. It has no checkpoint, and a program that stays up has none of the state that earlier steps left in it.
- With a shell or a debugger, such a program is run as without `--stay-up`. `tess.steps()` allows for that; a program that reads `$TESS_STEP` itself gets no step.
