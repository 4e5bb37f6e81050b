# The web page is a client

## The problem

The page must be served by the matchmaker, behind the same login, and never slow matching. But the grid has its own certificate
authority, which no browser trusts, and the login is a bearer token in `client.yaml`.

## Getting a browser to it

| Option | Against |
|---|---|
| The browser goes straight to a matchmaker, and trades a one-time link for a cookie | A certificate warning at each visit teaches people to click through, or the operator needs a second, public certificate. Cookies need a defence against forged requests. |
| A public port without TLS | Breaks "TLS everywhere". |
| **`tess web` relays from a loopback port** | The command must keep running, and a remote login needs `ssh -L`. |

Only the last was built. Its secret is in the path, because a cookie for 127.0.0.1 goes to every port, and login nodes are shared.
For the same reason the browser is started on a private file that redirects, and not on the address, which `ps` would show.

## Where it gets its data

The handler could read the leader's state directly. It calls the API with the visitor's token instead, so there is no second set
of access checks to get wrong, and no lock shared with matching. Pages are rendered on the server, with 30 lines of script to refresh them.

I assumed that bounded answers meant bounded work. Timing the views with 9.7M jobs queued, on a busy machine, showed two that were not:

| View | At first | Cause | Change |
|---|---|---|---|
| A task's failed jobs, when there are none | 457 ms | The listing walked every job to fill its page. | It stops when the task's count for that state is used up. |
| Datasets, one of them with 1M files | 483 ms | Warmth was summed over every file, in the dispatcher's loop. | A large dataset is sampled. |

The other views took 10 to 30 ms. The command line had the same two costs, and lost them too. Present figures are in
[the rules below](#the-exact-rules-in-release-07).

## Changing things, and downloads

Cancel, retry and downloads could be served by the matchmaker like the rest. They are answered by `tess web` instead: outputs then never cross a matchmaker, and the one
server that a browser talks to is the one that checks where a request came from. The secret path already keeps other sites out, but addresses get pasted, so Go's check of
`Sec-Fetch-Site` stands behind it. That also tells one loopback port from another. An output that ran as a page would know the secret, so it is only ever an attachment.

## Five faults that a browser showed

| Fault | Change | Not chosen |
|---|---|---|
| No finish time for one wave | [Progress by steps](progress.md) | |
| Jobs that had crashed twice were plain "queued" | The same reading of jobs finds used tries | A count in the log, which would be exact for large tasks |
| Restarted matchmakers had empty charts | Each copies the others' samples when it starts | A file on disk: one more stored format, and it would still lack the time that the member was away |
| A refresh lost clicks and focus, and a log slid away | Elements are changed in place, and not while a button is down. A log that is scrolled back is left alone, and a link gives all of it. | Paging by offsets, which mean nothing beyond a log's cut |
| Searches found nothing | Datasets match by words, as tasks did, and a job's full name is looked up | |

## The exact rules in release 0.7

| View | Shows |
|---|---|
| Tasks | Your tasks, with their progress and expected finish, left-out steps, and failures that are being tried again. An admin can see everyone's. |
| A task | Why it is not done, with failures grouped by cause, and its jobs by state. Buttons cancel it, or retry its failed or cancelled jobs. |
| A job | Why it waits; each attempt's steps, host, site, outcome and usage; the same buttons; and the last 64 KiB of its logs, live and without colour codes. A log stands still while you scroll back, and a link gives all of it. |
| Outputs | Each committed job's files, to download. It warns if the task is not done, leaves something out, or may count a file twice. A download that does not verify fails. |
| Grid | What `tess grid --check` finds. Each region's slots, link use and hit rate, over 10 minutes, 2 hours or a day. Sites, servers, and each site's last 16 pilots that this leader has lost within a day. |
| Datasets | The share of each dataset that each region's caches hold. |

Search finds tasks by number, name, state, user, dataset or label; a task's jobs by number, state, input, argument or label; and datasets by name, owner or metadata. All the words must
match, and `9.4321` finds that job. One search reads up to 20,000 tasks, or 200,000 jobs and inputs, and a link goes on from there.

The hit rate is the share of bytes served that did not have to cross the link, so data staged ahead of its jobs counts against it.

### How it is served

Every matchmaker serves the page at `/web/`, to the same bearer token as the API. It calls the leader with the visitor's token,
so it shows only what the command line would. Each matchmaker samples the regions every 2 s into memory, and copies the others' samples when it starts.
So the charts are lost only if all stop at once.

Browsers do not trust the grid's own certificate authority. So `tess web` listens on a loopback port, under a secret path that it
prints, and passes requests for the page to the grid. It makes downloads, cancellations and retries itself. Your token never reaches the browser.

Keep that address to yourself: another user of the machine who had it could read, cancel and retry your tasks. Another web site cannot post to it even then.
