# Uploads in turn, and late ones twice

## The problem

An independent model tester let 32 uploads share a link. When notice came it had carried 23 outputs' worth, and one had committed. And one slow store of three held a task for nine times its length, where a dead one cost nothing.

## Turns

| Option | Why, or why not |
|---|---|
| Turns for a whole region, given out by a server | Best on paper. But the number that may go at once is a congestion controller of its own, and a slow site would hold turns that others could use. Not built. |
| Strictly one at a time on each pilot | Across 150 ms that is two or three outputs a second, however small. Not built. |
| One at a time, or as many bytes as the pilot finished in the last second | Kept. On a full link that is one, and where round trips bound it, it grows. |

With 3 pilots and 24 outputs of 1 MB on a link of 1 MB/s, 3, 6 and 12 had committed when 5, 8 and 14 outputs' worth had crossed. Without turns, none had at 5.

**A wrong guess:** one queue for a pilot. In a replay of `skims`, jobs that had finished by 85 s were still waiting when their pilot was reclaimed at 572 s, though their region had two stores. The pilot was sending one piece's part across a full link meanwhile.
There are now three queues: for the region, the centre and other regions.

## Notice

Order within a pilot gives a leaving machine no more of the link. More connections would, but only by a factor. Stores could stop reading other uploads, but sockets hold megabytes and three stores would have to agree.
So pilots with a backlog call one store once a second, and pause while one of them has said that it is leaving. Nothing depends on that store's answer, and a pause is bounded, so a lying site costs its region at most a quarter of the time.
With five other machines and uploads of 1.5 MB, each had sent under half when the leaving one was done. Without the pause one had sent all.

It does not ask whether the leaving machine needs the help, or can fill the link. A slow one can idle a fast link for the length of its notice.

## Slow stores

| Option | Why, or why not |
|---|---|
| A second upload after a deadline | A sender cannot tell a slow store from its own full link, and there it would double the load. Not built. |
| Compare with other stores' earlier speeds | They are out of date just when a burst begins. Not built. |
| Send another store a 32nd of the bytes at the same moment, and race only if that was much faster | Kept, for uploads, second copies and repairs alike. A sample in vain is not repeated for eight times the transfer's length, unless one is twice as slow. |

160 jobs with 10 s of computing, and one store behind 500 kB/s, took 93 s on release 0.6 and take 13 s.

The first version compared the sample with the transfer's whole past. On an overloaded machine one upload that had given way was sent twice. A sample on a link that had just been freed would explain that, and so would a silence; I could not tell which.
A transfer that keeps up during the sample, or waits for its own source, is now left alone.

An old case also began to fail: when a link broke, the store's refusal "a lane broke" could reach the sender before its own connection did break, and only breaks made it resume. The store now drops the connection.

Reads do not race. A slow store is still waited for by `tess get`.

## The exact rules in release 0.7

A pilot sends its uploads one after another, so on a full link it has at most one that is partly sent. It sends several at once only if together they are no more than it finished in the last second.
An upload of up to 64 KiB waits for none, and none waits for one that is 16 times larger or smaller. Uploads within the region, those to the centre, and pieces' parts for other regions take turns separately.

A machine under notice sends its smallest output first. If it still has uploads after a second, the other machines of its region pause theirs until it has none, or only those of its site if the region keeps its outputs.
A machine pauses for at most two minutes on end, and a quarter of its time. Parts that go to caches neither pause nor cause a pause.
