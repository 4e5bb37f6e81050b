# Priorities among one user's tasks

## The problem

The planner runs a user's shorter tasks first. An independent model tester submitted 300 one-second jobs to 10 slots, and then an urgent 400, which need 40 s alone.
They took 70 s, and the user had no way to say which mattered.

A priority must take nothing from other users, or everybody would ask for the highest. That is harder than it sounds, since the earlier tiers of a region's boards go before fair share.

## Options

| Option | Verdict |
|---|---|
| A tier for jobs with a priority | It would go before other users' jobs. Not built. |
| Choose a job as now, and swap it for the same user's highest | Takes nothing, but two tiers are not indexed by user, and a job is posted once in each region. It needs a second index. Not built. |
| Rank by priority within each tier | A small task of low priority still goes first, from an earlier tier. Not built alone. |
| **That, and post a job no earlier than the last fair-share tier while its user has a higher one waiting** | Chosen. No job is ever earlier than it would be, except that such a user's jobs are not left to other regions. |

A new task changes where its user's other jobs belong. To post them all again would be a scan for each submission, and the sweep can take minutes on a full grid.
So a job that is chosen from too early a tier is posted again at that moment, and the slot chooses once more. Each priority has its own feed, so a full window hides none.

What we missed at first: the rule that gives room to wide jobs let one overtake narrow jobs of a higher priority. The test of the order found it.

The priority is a field of the task's logged record that only a new leader fills. Reading it from the user's request would have been simpler, but a 0.6.0 leader logs
that request's unknown fields unread, and then old and new members would have applied one command differently.

## Result

With `--priority 1` the urgent task took 42 s, against 70 s without, in one run each. With no priorities, 32 simulated nights equal those of 0.6.0.
The eighth by which lower jobs' inputs count on the links is a guess, and no night with priorities has been simulated.
