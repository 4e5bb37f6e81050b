# A map has one verdict, which is stored with its task

## The problem

In 0.9 the check of a map was something that `result()` did, in the session that had sent the function, if it took under two seconds. Each of those three conditions was a way to a wrong number with no word:
a chained skim ([6706](bugs/6706-chained-skim-unchecked.md)), a slow function or another session ([2062](bugs/2062-setup-flag-skips-setting.md)), and a follow-up that failed ([6708](bugs/6708-found-difference-dropped.md)).
The events that jobs sent home for it lay in outputs that others could fetch ([7203](bugs/7203-outputs-held-input-events.md)).

## Who heeds it

| Option | |
|---|---|
| `results()` and `get()` judge every map in the manifest's chain, as the report proposed | The command line, a dataset, a friend and a delivery would still take the outputs, and another session has nothing to compare with. |
| A mark on the task, which each user of outputs asks for | There are at least nine such users, and the next one would forget. |
| **The task is not done until its verdict allows it** | Chosen. All but two of those users wait for "done" already. The two that also take an incomplete task's outputs, a delivery and a merge that skips, ask `Verdict.Allows`. |

The state is worked out from the stored verdict, and is not logged. A task whose verdict is due is running, one that is refused has failed, and one whose judge has been silent for 90 s is held.
A verdict names the number of retries that it covers, so a retry needs a new one.

`result(check=False)` only looks. Having it waive the verdict would need no new command, but a look at a refused result would then start its deliveries. So there is `tess waive`.

## Who gives it

Only a copy of the session can, so the fork that used to wait for `result()` now waits for the task, and outlives the session. If it is lost, the task is held, with the remedy.

Running the function at home *before* submitting, and letting a job compare, would need no lasting process. It was not built: `map` would no longer return at once, a chained map has no inputs yet, and no range would be chosen for the code that it reaches.

## Where the events come from

| Option | |
|---|---|
| Encrypt them for the session | The key would be in the sent files, which a group may read, unless it is a public one. Python has no such cipher, and a new key for each map ends `key=` and `reuse=`. |
| An output that only the owner may read | A store's rights are by object, and a job's outputs are one. Couriers, recall and reuse would each need a rule. |
| **Keep none. The judge reads the range again, with its user's rights** | Chosen. `tess serve-inputs` streams inputs as a pilot does. The hidden copy reaches that one port through a relay, so a function that opens `chunk.url` is now compared too, and coffea's sparse files have gone. |

The judge fetches every job's record, so a plain map now keeps that apart from its result, which may be large. A record still has the sampled ranges' own answers, and the sums of the function's local numbers.

## What is compared

The first witness, the longest small one, and the first once more, however long they take. A call counts as hung after 30 s and a hundred times its job's time. Further witnesses get two seconds.
The seeds that a job took from the system are given again, so `default_rng()` no longer excuses a function. Sent files that have been edited since are shown as they were, in place of 0.9's warning.

A call of an executor has no smaller part. It is repeated up to five minutes and 1 GiB, and past that, or if it cannot run at home, it warns. Refusing was judged worse: work is sent to an executor just because it is heavy, and nothing else on the grid builds on a call.

## What was not done

The copy needs user namespaces, so `map` refuses on a Mac, or where those are forbidden, until it is given `check=False`. Landlock could keep a copy from writing where there are no namespaces, and was not tried.
A function that imports a package which only the jobs have is refused likewise. A map with `check=False` has no verdict, so a later task does not learn of a file that it missed.

## What it costs

From `map` to `result()`, on a grid of four slots on one machine, with the client of 0.9.0 and this one in turns. Each is the median of three. The machine's load was 90 to 150 on 32 cores, so only the ratios mean much.

| Map | 0.9.0 | Now | Stored in 0.9.0 | Stored now |
|---|---|---|---|---|
| A histogram of 18,000 events | 2.9 s | 3.9 s | 98 kB | 5 kB |
| The same in a warm pool | 0.87 s | 1.35 s | 125 kB | 4 kB |
| A histogram of 12 million events, in 361 MB | 2.3 s | 2.4 s | 1.8 MB | 5 kB |
| One range, at 5 s a call | 9.0 s, unchecked | 17.6 s | 124 kB | 4 kB |

The cost is that of two or three calls and a few more commands, and does not grow with the data, but for one small record from each job. A map of thousands of jobs was not measured.
