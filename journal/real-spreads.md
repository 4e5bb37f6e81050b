# Why real spreads of job lengths cost a sixth of the bound

## The problem

Giving each task of the heavy night the spread of lengths of a real one, with the same work and the same data, made the night 0.1 to 0.3 of its bound longer. Slicing finely had not helped, and nobody knew why.

## The answer

**The planner does not know which jobs are long, and that is the whole cost.** Told each job's length, it finishes the spread night as soon as the even one. Told each length only to within a factor of 1.6, it recovers most of that.
So the spreads do not make the night harder, and the bound is no looser for them.

As medians over the seeds, the last job to end needed 0.63 of the bound, three times its task's estimate, and was first bound at 1.08. It waited for no data. It had been left in the queue as one of a task of short jobs.

## The experiments

All ran in the model on 0.8.0's planner, at 1,000 slots, on seeds 68001 to 68012. A change is paired with the even night, which takes 1.36, and has its standard error. [real-spreads.patch](real-spreads.patch) has the variants.

| Variant | Finish | Change | 90% done | 99% done |
|---|---|---|---|---|
| Even lengths | 1.36 | | 1.10 | 1.25 |
| The same, with each job's true length as its estimate | 1.33 | −0.03 ± 0.03 | 1.09 | 1.21 |
| Real spreads | 1.52 | +0.16 ± 0.03 | 1.17 | 1.35 |
| **With each job's true length** | **1.36** | 0.00 ± 0.01 | 1.10 | 1.23 |
| With that length times a random factor, whose logarithm has a deviation of 0.5 | 1.38 | +0.02 ± 0.02 | 1.12 | 1.26 |
| With true lengths only for jobs without steps | 1.42 | +0.06 ± 0.03 | 1.14 | 1.30 |
| With the task's true mean | 1.49 | +0.13 ± 0.04 | 1.16 | 1.33 |
| With each task's jobs numbered longest first | 1.49 | +0.14 ± 0.03 | 1.17 | 1.32 |
| On machines of one speed, where the even night also takes 1.36 | 1.49 | +0.13 ± 0.03 | 1.16 | 1.32 |
| Spreads only in tasks without steps, which have 30% of the work | 1.48 | +0.12 ± 0.04 | 1.13 | 1.28 |
| Only in tasks with steps | 1.42 | +0.06 ± 0.02 | 1.13 | 1.29 |
| Only in tasks whose data is warm | 1.51 | +0.15 ± 0.04 | 1.16 | 1.31 |
| Only in tasks whose data is cold | 1.40 | +0.04 ± 0.01 | 1.11 | 1.28 |

## Wrong guesses

| Guess | What showed it wrong |
|---|---|
| Links set the bound, so a long job's cold file lands last. This was my favourite. | Spreads in cold tasks cost 0.04, and in warm ones 0.15. Warm work is probably what gets put off while the links are full. |
| Long jobs are taken for slow machines, and raced or moved in vain. | Races lose 0.3% of the computing either way, and 2.3% is redone either way. Machines of one speed keep most of the cost. |
| A better mean would do. | The true mean recovers a fifth at most, which is within the noise. |
| Starting each task's longest jobs first would do. | It recovers as little. The last job is then first bound at 0.75, which is still too late, since its task is in no hurry. |

## What follows for the planner

A forecast of one number for a task cannot mend this, however good. A job's own length can be known in two ways, and neither was tried.
One is from its files, since a file that was costly for one task is costly for the next, and the generator keeps that order. The other is to treat a task as being as long as its longest job is likely to be, which the first jobs to finish can show.
Jobs without steps are worth about twice as much attention as those with them. [The second way was then built](long-jobs-first.md).
