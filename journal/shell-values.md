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
