# Rationing the stores' last room

## The problem

`output_quota` has no default. In an independent model tester's run, one user's outputs filled the stores, and another's jobs of 1 kB did not start until the first ran `rm`.

## Options

| Option | Why, or why not |
|---|---|
| A default quota of the capacity over the users | With 4,000 users it stops sound work while the stores are empty. Not built. |
| At 90%, hold the largest user, then the next | It needs a ranking and a pace for going down it. Not built. |
| Pass a computed quota to the log's own check | The task is then held until its owner releases it, though room may come in a minute. Not built. |
| A user may store a fixed multiple of what is free | Kept. Switches share their buffers so. The largest stop first with no ranking, and the room reaches zero only if new users keep coming. |

The multiple was 9 at first. A lone user then stopped at 90%, just before the alarm that should bring the operator, and an old case that fills the stores to 93% hung. It is 19.

## Getting it to stop in time

A threshold alone overshoots by whatever is running, and by the age of the stores' reports.

1. I capped the *running* jobs at half of what was left. Slots are refilled as jobs end, so with jobs of a few milliseconds the cap bounded nothing. On stores of 10 MB both runs filled them to the last 195 kB.
2. The limit is now a number of jobs that may *end* before the next sweep, and what all users have committed in the last two report intervals is taken off the reported room. Just after a burst that holds a user a moment early.
3. With each user allowed all that was left to them, three users together overran the room in the package's model. Those who are limited now divide it.
4. The limits live in the leader's memory, and a new leader had none until two stores had reported. An independent model tester killed the leader twice beside a held user, who started 16 jobs on 8 slots, filled the stores and stopped everybody.
   A new leader now binds nothing until it knows the room, for a lease at most. In the same run the user then starts none. If fewer than two stores report in that lease, nobody is limited until they do.

Work that fits as a whole is never slowed. The size of a user's outputs is a running mean that is not stored, so the first wave of a new kind of job is not foreseen.

In the tester's run the other user's 20 jobs now commit, with no operator. Each sweep looks once at every user's account, which I did not time.

## The first wave

Three users with outputs of 0.4% of the stores each still filled them (2393). The leader decides before a job runs, and only a store sees an output's size before it takes the room.

| Option | Why, or why not |
|---|---|
| Start a few jobs of each task, and learn their size | It costs every task a job's length, while the stores are empty too. Not built. |
| Count each running job at `max_output` | At 100 GB a job it would stop any night. Not built. |
| The store applies the leader's rule to each output as it arrives | Kept. |

The capability names the output's owner. A store counts in memory what it has taken from each, and takes every deleted byte off everybody's count, so the count is never too high and needs no index. Its multiple is 38, not 19:
with the same one, the store would stop a user just before the leader does, and their last job would hang in its upload with nothing to say why. A restart or other users' deletions make it lenient again.
In the package's test, 300 such outputs for a room of 250 left a fourth user 26 outputs of 1 kB without the rule, and all 40 with it. The tester's own run was not repeated.

That test then failed about one run in four. I first blamed uploads that measured the same room together, which was a fault but not this one. An output that one store had taken and the other refused was a single copy, and repair
sent it past the ration. Such an object has no receipt, so its repair is now rationed too, until the next survey.

## The exact rules in release 0.7

A user may store up to 19 times the room that the stores still have for new outputs. So one user alone stops at 95%, the largest are held first as the room shrinks, and whoever stores little goes on.
A user near that limit starts only as many jobs as would fit, judged by their recent outputs. Past it their jobs stay `queued`, `tess why` gives the cause, and uploads of over 1 MiB are refused.
The jobs go on by themselves once there is room, or fail after `max_wait`.

Jobs that are running are never stopped. If they write far more than was foreseen, a store itself refuses more outputs of a user from whom it has taken 38 times its free room since it started. Those outputs wait on their pilots, and other users' go on.
