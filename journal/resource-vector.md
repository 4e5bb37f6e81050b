# One vector for cores, memory and disk

## The problem

GPUs are to be counted like cores. An independent model reviewer found memory named in 50 files, and the scheduler compared, added or
copied the three resources by hand in about 30 places. Each would have needed a fourth term, and one that was missed would have
overcommitted a machine in silence.

## Options

| Option | Verdict |
|---|---|
| A map from names to amounts, as Kubernetes has | Open-ended, but it allocates and cannot be a map's key, which classes, shapes and offers need. Not built. |
| An array indexed by kind | The plainest. Go does not keep arrays of several elements in registers nor unroll their loops, and `Fits` and `Least` are the matcher's hottest calls. Every `j.Need.Cores` would also have changed. Not built, so its cost is not measured. |
| **A struct with a method for each operation, and `Entries` for the few loops over kinds** | Chosen. Embedding it left readers as they were. A test fails if a method leaves out a field. |
| A repeated field on the wire | Breaks the JSON API and every stored task for no gain. `api.Resources` keeps its named fields, with one conversion each way. |

Disk differs from the other kinds in two ways: it varies with a job's inputs, so it must not split classes, and it is held until the output is stored.
`Slot()` is the vector without it, and both rules use that. A GPU belongs to the slot.

## Result

Eight scenarios, undivided and 70% divisible, two seeds each: all 32 simulated nights equal those of 0.6.0 in every figure but the planner's CPU time.
That was between 11% less and 9% more by scenario, on a busy machine, which is within its noise.

Our first comparison was empty and passed: it dropped the lines that name CPU time, and the JSON is one line. The second compared the runs key by key.

A GPU still needs its own words in `why`, its flag, a price in the plan, and a pilot that finds and confines devices.
