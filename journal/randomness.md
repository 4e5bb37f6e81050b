# Randomness comes from a seed that the call is given

## The problem

A generator of the session arrives in every job with one state. With a global `default_rng(42)`, a model reviewer's four toys all gave 0.305, and nothing warned.
0.8 tried to tell generators that had a seed from those that had none, and seeded the latter anew. It read the script's source, ran a Mersenne Twister backwards, and followed ROOT's for a million draws.
That took 300 lines, left three known issues (4801, 4873, 4963), and was wrong at the root: a seeded generator is the case that repeats.

## Options

| Option | Verdict |
|---|---|
| Seed every generator anew in each job | Toys are independent, but a user who gave a seed cannot reproduce them, and is not told. |
| Refuse a function that can reach a generator | A model reviewer's prototype did. It refuses a module whose `rng` only made the toy input, and `rng.SetSeed(chunk.seed)`. |
| Send a generator in a state that cannot be drawn from | A twister of zeros makes generators that reject draws, as `TRandom3` does, loop for ever. Not built. |
| Call twice, and compare | It doubles a toy of an hour, and a toy with few answers agrees by chance. |
| **Mark each generator before the call, and look afterwards** | Chosen. It is exact, and needs one call. |

Generators are found by a walk from the function and the user's modules, which stops at installed ones. A scan of the whole heap would also find `tempfile`'s.
A module that the call imports is walked as soon as it has run. A generator that the call makes and keeps, as under `functools.cache`, is refused too, since each job would make the same one.
The first version also looked inside packages' objects for those, and refused a global model of scikit-learn, which makes one at each `fit`.

## Seeding in the call must pass

`np.random.seed(i)` at the top of a toy is sound, and is the only way for pyhf and `FillRandom`. So the mark has to tell "seeded, then drawn" from "drawn".

| Generator | What seeding changes, and drawing does not |
|---|---|
| numpy's legacy ones | It takes away the bit generator's `SeedSequence`. |
| `random.Random` | Nothing, so the job wraps `seed`. |
| `TRandom3`, and so `gRandom` and RooFit's | Its member `fSeed`, also when C++ seeds it. |
| numpy's `Generator`, and ROOT's other classes | Nothing. Any use is refused, and the edit is to make it in the function. |

The shared generators are also seeded from the system before each call. So where a mark misses, as for a draw before the seeding or in a forked child, jobs are still independent.

**Python's own shared generator counts only if the user's code has the module.** luigi names its temporary files with `random.randrange`, which would refuse every branch of law.

**An argument may go to one call.** `grid.map(toy, rng.spawn(100))` is numpy's advice, and equals a direct loop. The same object in a second call is refused.

**Out of reach** are generators in compiled code, such as a `static TRandom3` that `setup=` declares. The [comparison at home](one-comparison.md) refuses those if the function is quick.

## Imports and the session's arguments

A job's imports had no arguments, so a module that set a cut from `sys.argv` had its default (4961). Sending the session's values instead had frozen seeds three times ([4971](bugs/4971-helpers-seed-is-frozen.md)).
Now the imports get the arguments and still run in each job, so a seed from the clock is the job's own, and one from the arguments makes a generator that the rule above refuses.
The arguments are part of a task's key, so they go only if the code or an own module may read them.
