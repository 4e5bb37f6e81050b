# How tess.map knows that a job computed what the caller would have

## The problem

In 0.6.0 a job rebuilt the caller's state from a pickle and from an analysis of the caller's source, and replaced Python's file functions so that the caller's paths led to the sent copies.
Sixteen known issues were left, and each new trial by an independent model tester found more: a `TF1` that gave 198 for 697, a reused histogram that lost one chunk and doubled another,
a default `+` that summed per-event arrays. All have one cause: the package inferred what it could not see, and nothing compared the outcome with the truth.

An independent model tester ran 313 cases through prototypes of the alternatives. Plain cloudpickle was silently wrong in 110. Rerunning the script in each job was wrong in 6, but repeats its side effects and has no meaning in a notebook.
A copy of the whole process was right in all, but uploads the heap with its tokens, and needs the caller's libraries and processor. What follows is the remaining design.

## What was built

| Part | Does | Where |
|---|---|---|
| Places | The job mounts what was sent at the caller's paths, in a user namespace of its own, and works in the caller's folder. | `places.py` |
| Ledger | The pilot's tracer records each name that the job misses or lists. `result()` refuses if the caller has it. | `ledger.py` |
| Witnesses | Jobs return a few ranges with their answers, and a fork of the caller repeats them. | `witness.py`, `checking.py`, `forks.py` |
| Probes | A witness also has the summed sizes of the numbers in each own function's variables. | the same |
| Kept objects | What cannot be pickled, or what ROOT would stream in part, is the job's own import's, or is refused by name. | `kept.py` |
| `setup=` | Runs at home and in each job's process. | `mapping.py` |

## Measured

The cases are 304 from 0.6.0's `python/tests/test_sending*.py`, with the expected failures, and the tester's 9. Each was a session of its own that called `tess.map` on a real local grid over two events,
a common one and a rare one, and compared the result with a fork's. In the **always** shape both events call the case's function. In **branch** only the rare one does. In **masked** both do, and only the rare one's answer counts.

| Right / refused / silently wrong | Always | Branch | Masked | Right in 0.6.0, but not now |
|---|---|---|---|---|
| 0.6.0, on its own grid | 203 / 89 / 21 | 204 / 88 / 21 | 203 / 89 / 21 | |
| Places, ledger and kept objects (`check=False`) | 262 / 42 / 9 | | | 0 |
| With witnesses, and no probes | | | 262 / 42 / 9 | 0 |
| **With probes** | **262 / 51 / 0** | **263 / 50 / 0** | **262 / 49 / 2** | **0** |

One case draws from a generator with no seed, so no two runs agree. It is counted as right, and `result()` says that it is unchecked. Of the 51 refusals, the ledger makes 24, the job or `map` itself 18, and witnesses 9.

**The masked column flatters the probes.** Each case's value is an own function's answer, which is probed. Written inside one expression, as in `np.where(rare, np.getbufsize(), 0)`, it is in no variable,
and the row without probes holds. That is known issue 2062. The two that stay wrong are texts: the order of a set that the function makes, and a value read back from a stand-in for `gStyle`, which 0.6.0 refused.

| | 0.6.0 | Now |
|---|---|---|
| Lines in `python/src/tess`, before the trial below | 3,921 | 3,916 |
| Of them, for paths (`view`, `lacking`, `paths`, `files`; `places`, `ledger`) | 614 | 305 |
| Of them, for the analysis of effects, with its digests | 553 | 184 |

The check's cost is in [performance](../docs/reference/performance.md). A function that compiles, as RDataFrame's and numba's do, compiles once more at home: `result()` took 4 to 6 s with RDataFrame.

## Decisions

**The job builds its own view.** The sandbox could have, but that needs a new field, a gate and new pilots. From inside it works on 0.6.0's pilots and within Apptainer; both were tried, as an ordinary account.
A folder that needs a new entry is covered with a likeness that has each entry mounted in it, so nothing of the machine's is changed. Where the machine shows the caller's real folder, its entries are read-only,
and a function that wrote `out.root` would fail if the caller had one. An overlay cannot copy up the files of an owner who is not mapped. So there the job works in a twin under `/tess`.

**Nothing is sent automatically.** The prototype resubmitted with the files that a job had lacked. But a module that reads `login.json` at import, and keeps only a flag from it, would have it uploaded to borrowed machines.
So a lack is a refusal that names the file. What only an import lacks does not count, since the caller's values replace what it made, unless an object was kept from it or its name is in a statement that sets a package up.
The tracer records a name once, which hid a function's miss behind its import's; looking up `/tess-ledger-anew` now starts it again.

**Listings need their purpose.** The tracer sees that a folder was listed, and every import and every `glob("*.csv")` does that. An audit hook tells those from `os.listdir`, and patterns are matched at home.
ROOT and any other Python list the working folder as they start, so such a listing by compiled code is left to the witnesses (2065). Applying the wildcards among the user's texts to it was written, and dropped:
`"*.root"` for another folder would have matched the user's own outputs. ROOT also looks for the folder in which conda built it, so a missing `/home` refused every job until top folders were left out.

**A witness is the real call.** The prototype ran it again in a fork of the job's fresh state, which would compile everything twice in each process. A function that keeps state may then differ at home;
it also differs from itself when it is called again, and that is reported as unchecked.

**Which ranges.** The first guess, a process's first range, was wrong at both ends. A pilot's first range is 1/256 of a file, so 4 events of 1,000, which shows no changed cut; later processes begin with 20 MB, which each would send home.
Now a process cuts one early range to 1 MB, unless the user has fixed the ranges, and a merge keeps the longest small witness and those that reach new code. Coverage is by instruction, since `a if rare else b` is one line.
With `sys.monitoring` each instruction costs once. Python 3.11 can only trace, so it stops after 600,000 events; a limit in seconds made coverage depend on the machine's load.

**Probes need a control.** A variable may differ for harmless reasons: the number of cores, a time, the last name of a loop over a set. So only numbers count, as sums that no order changes, and only outside loops,
in functions that were given the same arguments, and if they are steady at home. If one still differs, a fresh process on the caller's machine runs as a job would. If that agrees with the caller, the cause was the machine.
This costs about 3 s, and only then. Texts are not probed, since a time stamp is steady for a second and then differs in the control.

**Rounding.** A relative 1e-5 covers sums of 32-bit numbers, but one unit in the last place can move an event across a bin's edge. So where numpy's processor features, its version or libc differ, up to 1% is accepted, if the same control agrees with the caller.
A slight setting that was lost is therefore still refused. No second processor was at hand: the tests change the signature.

**Random functions.** The states of `random` and `numpy.random` travel with the witness, so the usual smearing is checked. Otherwise the function is called up to 30 more times at home, and any change, or a seed taken from the system, makes it unchecked.

**The fork.** It reopens the caller's files at their places and closes its pipes and sockets, so it moves no offset and keeps no child's pipe open. Its writes go to overlays in memory, and everything else is read-only.
One overlay over `/tmp` failed with `EOVERFLOW` under a folder of another owner, so the working folder has its own. GNU's OpenMP waited for the parent's threads until the limit, 14 s, and then gave no verdict;
with one thread, as a job has, the same check took 0.26 s. Comparing `hist` objects field by field refused sound work whose categories were filled from a set, so they are compared by label.

**The analysis of effects shrank, and was not frozen.** With it whole, the package had 4,565 lines. What makes jobs right stays: flags that guard a package's set-up, and variables that go into C++.
So do the plain refusals: an import that stops before a setting, or hands a package another value. What went told lambdas, dictionaries' orders and `vars(config)` apart, and followed arguments into setters; it also refused sound work (2168).
Witnesses now stand in for those, so they are missed where 2062 is. Two repairs after unpickling, of classes that packages hold and of objects that register themselves, were needed by none of the cases, and went.

**Only leaves are kept.** A dictionary with one `TF1` in it is sent, with the import's `TF1` in its place, so a changed cut beside it arrives. Keeping a whole dictionary was tried, and gave 1 for 3 in silence: its keys were the import's objects,
and their class's cache was the job's new one. An object whose name, parameters or entries differ from the import's is refused.

**The default `reduce` asks.** Equal ranges hide a per-event array, and 100 bins over 100 events look like one. So the job calls the function once more, in a fork and on fewer events, and compares shapes.
Every tuple is refused: `(sum, count)` should be added, `np.histogram`'s edges must not be, and 0.6.0 joined both end to end.

## An independent trial

An independent model tester, who wrote none of this, ran about 90 fresh analyses over real files on a local grid, and compared them with the direct answer and some with 0.6.0. Four kinds needed a change.
They add 38 lines, so the package has 3,954, which is 33 more than 0.6.0.

| Found | Change | Not chosen |
|---|---|---|
| `{"counts": c, "edges": e}`, the obvious answer to the refusal of a tuple, gave edges of 0, 12, 24 for 0, 2, 4 in silence. 0.6.0 added no dictionaries. | The default `reduce` refuses an array that rises, is equal in two ranges, and is one longer than another's axis. | Keeping one copy would guess. Refusing every constant would refuse a count of ranges and an empty histogram, so other constants, such as bins' centres, are still added. |
| A partly filled `np.empty` was refused: its leftovers were steady at home, and differed in the control. | The repeats at home run with glibc's `M_PERTURB`, so leftovers are not steady. A variable that differs among job, caller and control is only unchecked. | Patching `np.empty` would hide it from numba. |
| A time stamp or a host's name in a result was refused. | If only texts and keys differ, and the control has none of the job's that the caller lacks, the result is unchecked. | Warning of numbers too. Another version of a package in the job looks just the same, and `result(check=False)` costs no new run. |
| A script's `default_rng(seed)` with `seed=None` was refused, which 0.6.0 seeded anew. | It is seeded anew with a warning. A module's is still its import's own. | The refusal guarded a computed seed of 97 to 128 bits, which is far rarer, and is now warned of. |

numba 0.68 over awkward 2.9's arrays fails with an LLVM error at home and on 0.6.0 too, so that is between those two packages.

## The nine that the prototype left wrong when masked

| Bug | Now |
|---|---|
| 1511, a long seed | An ambiguous generator is the import's own. A script's is seeded anew, with a warning. |
| 1334 (two), 1607, 2062 (four) | Refused, by the probes. |
| 1336, a set's order | Still wrong. A job could be given the caller's secret for hashes only by intercepting the interpreter's first `getrandom`, and every task's key would then change with the session. Refusing each reordered list of texts would refuse `list(set(columns))`. At home, too, that answer changes with the session. |

`chunk`, `sample=` and second inputs have one place to go: jobs and witnesses both call the function through `parcel.Work.call`, and a `Witness` can carry what else it is given.

After that trial's fixes the 313 cases ran again on a grid, in the first two shapes. 261 and 262 were right, 51 and 50 were refused, and none was silently wrong or lost.
The last one draws unseeded numbers, and came with the warning that it is unchecked.

## The exact rules in release 0.7

### What a job has

| | In a job |
|---|---|
| Your code | The functions are sent by [cloudpickle](https://github.com/cloudpipe/cloudpickle), with your own modules, which the job imports again. ROOT, what pip or conda installed, and what lies under `/cvmfs` must be in its software or on its path. |
| Values | The globals that the code names are as they were when you called `map`, so a cut that you changed, or a table that was read at import, is the same there. If it names a module itself, as in `cuts.PT`, all of that module's numbers and texts are sent. A `functools.cache` starts empty. |
| What cannot be pickled | If your module's import makes it, as it may a `TFile`, a `TF1` of C++, a RooFit model, an `.npz` or a thread pool, the job uses its own import's. Otherwise it is refused by name: make it in `setup`. ROOT's histograms, graphs, splines, formulas, vectors and workspaces are sent. |
| Files | What you sent is at your own paths, with the links that lead there, and under its last name in the working folder. That folder and `~` are yours, and what a job writes there stays in the job. If its machine shows your real folder, it works in a twin under `/tess`. Without isolation there are only the last names. |
| Packages' settings | What your modules' imports and `setup` make. numpy's `seterr`, `decimal`'s context, `vector.register_awkward()`, and ROOT's defaults for `TH1`, the minimizer and the integrators are also as in your session. The job fails if an import plainly gives a package another value than yours did, or stops before it does. |
| Variables | Those in `env=`, and those that your modules' imports set or put into C++. |
| Random numbers | A generator with a seed starts from your state in every job, so seed from the event instead. One with none, like those of `random` and `numpy.random` themselves, is seeded anew. One of which your code does not show which it is, is refused, but a script's `default_rng(seed)` whose seed may have been `None` is seeded anew, with a warning. |
| Sets | One that is sent keeps your order, unless you give `key=`. Any other set of texts has one order in all jobs, but not yours: loop over `sorted(names)`. |

### How a result is checked

`result()` raises `tess.TaskFailed`, with the remedy, in two cases.

**A job lacked a file that you have.** Pilots record each name that a job looks for in vain, and each folder that it lists, in any code and even inside `try`.
Names that packages try by themselves, such as hidden files and those under `/usr`, count only if your code spells them out. A file that only an import reads counts only if it decides more than the module's values.

**The function computes something else here.** `map` leaves a fork of your session waiting. Jobs send home the events and the answers of a few ranges: a short one, and each in which your code took a new path.
The fork repeats those, and compares the answers and the numbers in your functions' variables. Floating-point numbers may differ by 1 in 100,000. If the job had another processor, its answer may differ by 1%,
provided that a fresh process on your machine gives your answer. What the fork prints or writes to files is thrown away, but what it sends over the network is sent.

This is a check of samples. It misses a difference that only rare events show, if those take no path of their own and no variable holds it. In Python 3.11, new paths are noticed only in each process's first 600,000 calls and instructions, which is a second or two.

Where it cannot tell, `result()` returns the result with a `tess.Unchecked` warning that says why:

- It is called in another session than `map` was, or after 256 later maps that are still unread. Files are still checked.
- The function gives another answer each time, as with a generator that has no seed. The shared ones of `random` and `numpy.random` are checked.
- The difference may come from the machine or the time: it is only in texts and keys, as a host's name is, or only in a variable, and a fresh process on your machine does not give the job's value either.
- It cannot run here, say for lack of a package, or a sent file has changed since. The fork needs Linux 5.12 with user namespaces.
- It opens `chunk.url`, which only the job can read, or its `with_` has more than 1 GiB. Smaller ones are fetched for the check.
- A job's machine does not trace names, or its ranges came to more than 64 MiB.
