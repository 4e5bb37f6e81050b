# Every value of a map says how it is joined

## The problem

Until 0.8 the default reduce went by type: numbers and arrays were added, and lists were joined end to end. A type does not say that.
A model reviewer returned `[nominal, up, down]`, and got 45 histograms, of which the first held 780 of 800,000 events. A luminosity or a mean was added up too.

To catch those, jobs tried the function on made-up ranges, and tested statistically whether each number behaved as a sum (known issue 2390).
That grew to 739 lines in three modules. Each round of testers found another number that passed, and another sound one that was refused. It could never end, since a function may be a sum on all samples but one.

## Options

| Option | Silently wrong | Costs |
|---|---|---|
| Trials, as in 0.8 | Lists of histograms, rare bins, rounded numbers | About seven more calls for each trial, and three tries before a refusal |
| One switch that adds everything, as the upgrade step | Bin edges and per-event arrays, when a model reviewer tried it | One word for each map |
| `reduce=` always | None | Every user writes the recursion through a dictionary |
| **A declaration on each value** | Only if the user declares a mean a sum | One word for each value; ten of eleven documented examples needed it |

A histogram, a `Counter`, a set and a class with the user's own `+` already say how they join, and need nothing. A `+` from an installed package says nothing: `Fraction` adds, and `deque` appends.

## Decisions

**The stored result stays plain.** A job splits an answer into its value and a tree of rule names, which follows it in the file. So `pickle.load` of a delivered result needs no tess, as before.
The tree goes by position, since keys may be NaN or classes that travel by value. A step's output with no tree is from 0.8, and `partial()` joins it by the old rule. What 0.8's trials had found in a stored result still refuses it.

**A wrapper may hold a list or a dictionary of like things.** `tess.Sum([nominal, up, down])` is the reviewer's case. The risk is `tess.Sum(np.histogram(x))`, the first edit that comes to mind,
so the one old guard against adding edges stays. No message suggests wrapping a whole answer. `tess.Max` refuses lists and tuples, since `(pt, event)` may be meant to compare as a whole or place by place.

**A refusal costs one try.** Three ways were weighed.

| Way | Why not |
|---|---|
| The step succeeds, and its output has the refusal | The task would be "done", be delivered, and start the tasks after it. |
| The session cancels the task when it sees one | There may be no session. |
| **Exit code 86 fails the job at once** | Chosen. The leader logs it with the one outcome that already does that, so the log's format is unchanged. The price is that `tess show` calls the attempt "input unavailable", beside the true reason. |

**A kept total is no declaration's fault.** `cutflow["all"] += len(events); return cutflow` is a true `Counter`, and counts early ranges again. The trials caught that, so it needed a rule of its own.

- A fork for each range would end it, but would load each model and compile each kernel again for every range.
- Refusing an object that the session also has misses `cutflow.copy()` and a global `int`, and refuses a histogram that is reset.
- Chosen: a job hashes all that the user's code can reach after each call. Only if that has changed does it call again on the same events, and it refuses if a total then moves by a steady step, or drops and stays.
  A function that keeps nothing is never called twice. One that fills a cache is called once more. The walks and the repeats each stop at a twentieth of the work's time, after a start of one and two seconds.

State in compiled code cannot be hashed. The [comparison at home](one-comparison.md) finds that, by making its first call twice.

## A wrong guess

The first `Concat` returned the later part if either was empty and it was an array, to keep its type. That dropped every earlier row when a range selected nothing.
The property test passed, since its rows were never empty; the first run on a grid showed it. The property test now has a rare selection.
