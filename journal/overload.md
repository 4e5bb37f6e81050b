# Overload: read a request at once, or refuse it

## The problem

Limits on queued jobs protect the log, but a request must be decoded before they can be checked, and that takes memory.

## First design: wait before reading (80e8b20)

A request took a share of a 128 MiB budget by its `Content-Length`, and waited up to 2 s for it with its body unread. That costs no
memory for those who wait, and it passed a test with 100 small submissions at once.

It failed `BenchmarkOverload`, where 2,000 callers of one user send 100 KB tasks without pause: another user's submission
got no answer in 30 s. Two flaws fit that, and I fixed both without telling them apart. Unread bodies use up their HTTP/2 connection's
flow-control window, so admitted requests on that connection cannot get their own bodies, and a follower forwards everyone over one
connection. And the budget was first come, first served, so one user could fill it.

## Second design: two stages, each shared by user (789afee)

The body is read at once under a byte budget, or refused at once. Only then does the request wait for one of its user's 16 turns.

| The other user's 20 jobs, from submit to done | |
|---|---|
| Wait before reading, on a busy machine | gave up after 30 s |
| Read or refuse, on the same busy machine | worst of 10: 0.63 s |

Raw bodies now take up to 256 MiB, which is the price. The figures on a quiet machine are in [the manual](../docs/performance.md#the-control-plane).

## Many users, and callers that freeze

With 200 users the flood fills the whole body budget. The peak is 2 GiB and does not grow with the flood's length (2.2 GiB after 256,000 refusals, 2.4 after 106,000). The leader's rule for
spacing collections makes half of it. That rule shortens the tail of match latency, so it stays.

Each user could have 16 requests in the queue for a turn, so in a test with 400 users a newcomer was refused after its 2 s. Now each user has one there.
A caller that froze in mid-request kept its room for ever, and four could shut the gate. It now loses the room after a minute without a byte. A limit on the whole body would have cut off slow links.
