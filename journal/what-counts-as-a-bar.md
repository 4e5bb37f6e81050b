# What counts as meeting a site's bar

A run that a site has kept from an address [must commit nothing](bugs/7204-5460-a-sites-bar.md). But sound programs are refused things all the time, so each kind of refusal needed a decision.

| Refusal | Counts | Why |
|---|---|---|
| A connection to a barred address | Yes | Another site would have made it. |
| One to a name server, under `grid-only` | Yes | That is where `curl https://…` stops, and the fence cannot tell it from a program that looks up its own host. |
| One to a metadata service | No | Cloud libraries try it wherever they run, and no job can count on one. |
| One to a port of loopback where nothing listens | No | A job may be waiting for its own server. It now gets `ECONNREFUSED`, as on any machine. |
| A UDP socket | No, and that is a hole | glibc opens one to sort a name's addresses, and does without. To count it would fail sound jobs at every site that bars a range. |

For UDP, two more ways were considered and not built. To count it only if the process then fails misses a program that carries on, which is the bug. To hand out a local socket in its place leaves `sendto` unseen all the same.

## Who pays

An unexplained fault would have needed no new cause. But the sixth costs a try, three are spent at each barring site, and it counts against sound pilots. So a bar has a cause of its own, which shuns the whole site at once.

The first version still failed 11 of the tester's 24 jobs: a job whose program has failed may go back early, in case that was passing, and a barred one did too. It now waits for the other site.

There must be an end where every site has the bar. A job goes back to a pilot that has barred it only if no other fits, or after 240 leases. That run costs a try, as does each after the twentieth bar, so the job fails with the address in its reason.
To wait until `max_wait` would suit a grid whose open site has no pilots at the moment, but would hide the cause for days on one that has no such site.
