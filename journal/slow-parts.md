# Slow is no worse than dead

## The problem

An independent model tester found that one slow store made a task take 93 s, against 11 s with that store dead, and a slow cache disk 18 to 35 s. `grid --check` named neither.
Uploads, a cache's disks, a store's disks and site caches then got four rules, with factors of 2, 5, 10 and 3. Origins, relays, whole caches and reads from stores had none.

## Who judges

| Option | Outcome |
|---|---|
| The leader, from reported rates, by a flag in the directory | Not built. An origin may be slow from one region only, and a cut-off region has no leader. |
| Each server of itself | Kept for a cache's disks and way in. It fails for the way out: sockets take megabytes at once, and a slow reader looks like a slow link. |
| **Each caller, of those that it calls** | Kept. Its own bad link slows all alike. Each pays for finding out, once. |

A pilot is not trusted to depose a cache. It only turns to another cache, which reads from the owner and so measures it.

## What is compared

Latency alone blames the server with the crowd, and yield alone the one with few callers on a full link. So both must be four times worse, by calls and by bytes.
Four stretches in a row are needed, so that a frozen observer blames nobody. An old good figure raises only a doubt, which a sample settles.

## What failed

| First version | What showed | Now |
|---|---|---|
| A store was slow only once it had lost a race, and was tried again by real uploads | 51 s against 34 s dead, on a busy machine. Uploads of 200 kB are never late, and each trial holds a pilot's queue. | Every upload is timed, and samples keep the store at rest: 34 s against 32 s. The two were not measured apart. |
| A cache stepped aside if a peer found it slow, unless it sent over 20 MB/s | With every link at 2 MB/s, one of two healthy caches stood aside for two thirds of the time. | The accuser must get four times as much elsewhere as the cache sends to all, and takes it back on a good sample. None stood aside. |
| A cache compared one sample of its way in with a peer's earlier fetches | A healthy cache stepped aside in a replay of `night`. | Its peers take the same sample at the same time. |
| Waits for an origin's archive did not count | An origin with a slow disk was never named. | They count once they are over, so that no recall from tape is started twice. |

Saves and the planner's choice of lenders keep their own rules. Both are deadlines or plans, and neither holds a verdict.
