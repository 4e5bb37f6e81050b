# Pilots that the factory could not see, or took for waiting

All three were found by a model reviewer who read the systems' manuals.

**PBS at another server.** `qselect` asks one server, by default the local one. With `-q workq@other` the factory saw none of its jobs, and had 6 or 7 queued after 30 s under a limit of 2. Now it has 2.
`list` gets the options, and the ids that it prints carry the server. Refusing such a queue was simpler, but sites recommend those names.
Selecting by the whole queue would lose jobs that a routing queue has moved. `stop` does not get the options, since a copy of the LSF preset would pass them to `bkill`.
A job that one server hands to another is still not seen, and the manual says so.

**Suspended and unknown states** counted as pending. A pilot that had joined was then never taken for lost, so it held its place with no report.
Counting it as held would kill it at once, with any results that it holds, though LSF suspends jobs for passing load. It now counts as running, with a reason:
the rule for silent pilots reports it, and stops it after nine hours. The cost is that one which is suspended for `join_within` before it joins is replaced, and counts as a failure.
Slurm and PBS had the same gap, and Kubernetes' phase `Unknown`. LSF's `ZOMBI` has already been killed, and counts as ended. All of these were tested only against stand-ins.

**A namespace's default limits** made every pod invalid if they were below the request. Always setting limits would throttle pilots, and let one job's disk evict the rest, on every cluster.
Reading the `LimitRange` needs a right that existing accounts lack, and misses quotas that demand a limit. So the server is asked: a pod that is invalid or forbidden
is tried with a limit on cores, then on disk, then on both. That costs up to three more refused dry runs for each pod there, and for any pod that is refused for another reason.
