# The queue's timers run on its own age

## The problem

A job fails after seven days of waiting, and an unused upload is buried after one. The first version compared the log's timestamps.
Reading it against "no promise rests on clocks" showed two faults, before any run had: a leader whose clock jumps a week
ahead fails every queued job, and so does `tess up` on a grid that was down for a week. The log's time never goes back, either, so after
one jump no timer would run out again until real time had caught up.

## Options

| Option | Verdict |
|---|---|
| Cap each step of the log's clock | Survives the jump, but not the stuck clock after it. |
| Timers in the leader's memory, like leases | Every election restarts them, so a seven-day timer might never run out. |
| **The leader logs how long it has led, by its monotonic clock** | One small command a minute, even when idle. Each election loses up to a minute, which only makes timers late. |

af02f0d takes the third; its parent has the first version. `testdata/waiting.txt` lets 400 days pass without a leader and fails nothing.
Wall time is now only shown to users and used to file usage by day.

## Where a clock is still needed

A restore must not reuse ids from the history that it drops, and nothing that survives says how far that history got. A fixed jump fails when
the same backup is restored twice. So the jump grows with the backup's age, at a rate that no grid sustains. The cost is long task ids
afterwards: a backup that is a day old adds 87M.
