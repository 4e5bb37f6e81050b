# A leader with a slow link

## The problem

An independent model tester limited the leader's way out to 0.2 MB/s, and commits fell from 160 a second to about 23. Heartbeats are small, so the leader kept office.

## Options

| Option | Verdict |
|---|---|
| Hand over when entries are slow to reach a quorum | Slow disks and slow followers look the same, and it says nothing of who would do better. Not built. |
| Compare what members already send | Followers send almost nothing. Not built. |
| **Time an echo of 32 KiB from a majority, and have the others do the same when it is slow** | Chosen. The echo queues behind the log's entries, so a link that is merely full shows too. An echo to itself tells a busy process from a slow link. It costs 64 KiB/s each way with five members. |

The verdict is that of `platform/outlier`: over 200 ms four times in a row, and four times behind half of the others.

## What failed

- **The first version handed over too late or never.** Raft gives a hand-over one election timeout. With seconds of entries queued, the successor never caught up in that time, and the leader
  logged more between attempts: six attempts in two minutes all failed. `StepAside` logs nothing for up to 15 s, and keeps trying.
- **It asked the others after every echo,** through the slow link, and waited 3 s for each echo. Handing over took 21 to 23 s. It now waits 1 s, and asks once.
- **A leader's link is the only one that is loaded.** With all links at 1 MB/s and more load than that, the leader is far behind its idle peers, and so is each successor. A member that has handed over therefore
  times its link again. If that is now as good as the others', later leaders stay, for ten minutes and for as long as their links remain full. That case costs one hand-over; without the rule, two members had handed over within the test's 30 s.

## Result

Five matchmakers, three stores and 32 slots ran jobs that do nothing, on loopback through proxies, on a busy machine. The leader's way out was then limited to 0.2 MB/s for 30 s. Three runs each:

| | Commits a second before | In the last 15 s | Another leads after |
|---|---|---|---|
| Before | 250 to 360 | 17 to 22 | never |
| Now | 240 to 250 | 190, 260 and 280 | 9.7 to 10.4 s, with one election |

About half of those ten seconds go to draining the link, with no commits. A dead leader is replaced in under two, so slow is still worse than dead by that much, once.

A link that really becomes slow within ten minutes of a hand-over that did not help may be put up with.
