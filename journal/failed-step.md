# Repeating a failed step

`run-local` began at a job's first step, which for a map may be a hundred files before the bad event, and `breakpoint()` ended in `BdbQuit`, since programs have no standard input.

**Which step.** The first step that an attempt had not finished was on record, but ranges are sized by each machine's timing, so that does not give the entries. Parsing them out of the reason would rest on a sentence.
The pilot now reports the steps of the run that ended it. For an attempt of release 0.6, which does not, the run goes to the end of the file.

**Where the shell runs.** Unpacking the step into a folder for the user's own shell would be simpler, but software lies at its own path only in the sandbox, images need Apptainer, and streamed inputs need the pilot.
So the session runs in the sandbox, untraced, since a process has only one tracer.

**Which terminal.** Handing in the user's own would let a colleague's job type into it. The session gets a new one, and `tess` copies between the two. Piped commands get a pipe, which has an end.

**Python.** A map is a zip application, so its worker starts `pdb` itself, from the hook that prints its traceback. Other programs run under `python -m pdb -c continue`.

A program that stays up is run once with its arguments filled in. With the real pipes, starting it a second time in the shell would look like the end of the step.
