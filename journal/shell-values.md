# Values in shell scripts, and what a job keeps

## The problem

Placeholders in `sh -c` were quoted by counting quotation marks from the script's start. An apostrophe in a comment turned the count round,
here-documents and backquotes were unknown, `${job}` was filled in, and labels were not quoted at all, so `pt>20` wrote a file named 20. Each job committed.

## Options

| Option | Against |
|---|---|
| Teach the counter more | It is a shell parser, written badly. |
| Pass values as variables, and fill in `"$V"` | Nothing expands in a quoted here-document or an inner `sh -c '...'`, and `--dry-run` would not show the values. |
| Refuse all but plain values | File names are not the user's to choose. |
| **Parse with mvdan.cc/sh, with a marker for each placeholder, and escape for the place** | Still a case for each kind of place. |

The last composes: a value in an inner script is written for its place there, and that text for its place outside. The test runs 30 scripts with 13 values
through dash and bash. Listing the places found wrong answers that nobody had reported: `echo {job}>f` makes the number a descriptor, `$prefix{job}` names
another variable, and `files={inputs}` runs the second file. Plain values stay bare, or `{1..{slices}}` would break.

`${name}` is left alone only in a script. Elsewhere, as in `awk '{print ${column}}'`, it is filled in.

Linux allows one argument 128 KiB, which 10,000 parts pass. A file for the script would need the sandbox's help. Instead the script goes in several arguments,
and the shell is told to join and `shift` them.

## With no `--output`

The job committed and its files were dropped. Naming them in `wait` would leave the hours lost, and a script that never calls `wait` untold. Keeping them up to some size
would need both mechanisms, and lose the largest results. So all are kept. The cost falls on programs that leave scratch files, which now need `--discard-files`.

## Checking `--condor`

About 50 submit files went through `condor_submit -dry-run`, and the rules for new files and for the environment were read in HTCondor's `file_transfer.cpp` and
`starter.cpp`. What reading the manual had got wrong: `#` starts a comment in a list in parentheses but not in a file of rows; `matching` keeps `./` and marks folders
with `/`; a blank line ends a continued one; an empty macro takes its default; and a file is new if its name is, whatever its date.

The job hung on a background helper because `tee` waited for the pipe to close. Killing the helper is unsafe without a namespace. So the program now writes to its file, and a follower
copies that to the log.

## The exact rules in release 0.7

A value is never searched for further placeholders. Output patterns may use `{job}`, `{dataset}`, `{slice}`, metadata and labels; `--env` and `--checkpoint` take none.

What looks like a placeholder and would not be filled is refused: one in the wrong place, a near miss such as `{jbo}`, a label that some jobs lack, an unknown name that stands as a plain
argument or in a path (`s/{name}/x/` too), or a formula. A formula is a placeholder's name, or a near miss, with arithmetic or a format as Python's f-strings write them, such as `{job:04d}`, `{1000 + job}` or `{{job}:04d}`,
even if your program has a variable of that name, or it is a subscript, as `N_{b-jet}` is beside a label `jet`. `--text NAME` lets such a `{NAME}` through as it is; a real placeholder is always filled. Other braces, such as those
of shells, awk, JSON and titles such as `p_{T}/GeV` or `#sigma_{0-jet}`, need nothing. `{dataset}` is refused for a job that has none. A task that waits for its inputs is checked again when it starts.

In the script of `sh -c` (or bash, dash, ksh, zsh) every value stays text: in or out of quotes, in a here-document, and in an
inner `sh -c` or `trap`. So `sh -c 'cat {input}'` is safe with any name. `${job}` there is the shell's own variable. To have a
label read as code, give it to `eval`. Where a shell cannot take a value as text, as in arithmetic or in a script for csh,
only a plain value is accepted.

### Outputs

- Each `--output` pattern must match something after every step, or the attempt fails. A folder stands for all the files in it,
  `**` for any number of folders, as in `plots/**/*.png`, and `{a,b}` for either. Patterns also match behind links to folders.
- With no `--output`, every file that the program made or changed in its directory is kept, under `step-K/` if there are
  several steps. That includes the `--checkpoint`. Links and `__pycache__` are left out. `stdout` and `stderr` get a `_` in front, and bytes that are
  not UTF-8 become `?`; two files that would then have one name fail the attempt. `--discard-files` keeps none.
- A sent file that the program left untouched is never an output.
- A symbolic link is replaced by what it points to. A sent link to a folder gives only what the program wrote there, unless that is an output under another name. One that leaves the working directory fails the attempt, as do pipes,
  sockets, names that are not UTF-8, and outputs named `stdout` or `stderr`.
- While the stores are away or full, the pilot holds the outputs for up to 7 days. The job then runs again at no cost in tries.
- A job keeps at most 100,000 files, and the grid's `max_output` (100 GB). Folders may be nested 512 deep, and a path may have 4,096 bytes.

### Flags

A flag that does not repeat is refused if it is given two values, and so is one `--env` variable. Only `tess pilot`, and the sizes and
times of `tess up`, take the last, so that a factory's `pilot.args` or a test script can replace a default. Numbers are decimal, with or without leading zeros.
