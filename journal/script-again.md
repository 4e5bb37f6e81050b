# Sending a function, or running the script again

## The problem

A job gets a function and what it refers to. What the session has done to installed packages does not travel, unless its source shows it plainly.
A lost setting is found only if a sample that is repeated at home shows it. That is known issue 2062.

## Two designs

A model reviewer built the other one, which is kept as [`script-again.patch`](script-again.patch), against `ad5bc51c`. A job runs the user's script again up to the call, with the grid's earlier replies played back.
Settings are then right because the same statements make them. The reviewer ran 230 cases of the tests directly and on a grid:

| Design | Right | Refused | Wrong | Lines |
|---|---|---|---|---|
| The function is sent, as in 0.8 | 184 | 41 | 5 | 7,413 |
| The script runs again | 185 | 45 | 0 | 4,161 |
| A new process with only imports and `setup=`, as in Dask and Parsl | 93 | 106 | 31 | |

The cases were written for the first design, and the prototype was mended against them. It did not cover coffea, law or spawned pools.

Running the script again is right more often, and smaller. It was not chosen, for two costs that fall on everyday work:

- **Side effects repeat.** A connection at a script's top was made six times. A script that trains a model for an hour before it maps would do so in every job.
- **A notebook has no script.** It would be refused, or get the last row of the table. Its history is no script either: it has cells that failed, were interrupted, or removed files.

Its rules for [joins](declared-joins.md), [generators](randomness.md) and files did not depend on it, and were taken over.

## A rule for notebooks, which failed

A rule that needs neither source nor samples would be: the packages in the session must be as they are in a new process that imports the same modules, and any difference is sent or refused.
[`package-state.py`](package-state.py) compares every plain value of every imported module and class.

| Session, with no setting made | Values | Differ | Seconds of CPU |
|---|---|---|---|
| uproot and awkward | 4,574 | 16 | 1.9 |
| With ROOT | 4,599 | 16 | 3.1 |
| With pandas, hist, scikit-learn and XGBoost | 8,476 | 21 | 4.1 |

| A setting | Seen |
|---|---|
| An attribute of a module, set through `vars` | Yes |
| `pandas.set_option` | Yes |
| `np.setbufsize`, `csv.field_size_limit`, `xgboost.set_config`, `gEnv.SetValue` | No |

So it would refuse every session, or need a list of exceptions: addresses, caches and a time of generation. Leaving out private names cures most of that, and loses pandas' options.
And it misses four settings of six, since they live in compiled code. Only a copy of the whole process has those, which uploads the heap with its tokens and needs the caller's libraries and processor ([measured before](map-checks.md)).

**What is left of 2062** therefore has no cure that keeps notebooks: a setting that the session made indirectly, where no repeated sample shows it. By the reviewer's reading of their manuals, Dask, Ray and Parsl do not carry such settings either.
