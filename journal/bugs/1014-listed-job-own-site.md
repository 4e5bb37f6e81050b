# A listed job with its own `site:` never ran

**Found by** an independent model tester of the clients.

**How it showed** The task was accepted, and waited beside that site's idle pilots. A misspelt site was accepted too.

**Cause** Pilots were given only the site tags of whole tasks, and only those were checked.

**Fix** A job's own site tag goes to its sites' pilots when the scheduler reads the job, so tasks that already wait start too. Submission checks each listed job's sites.

**Test** `TestListedJobsRunAtTheirOwnSites`.

**Cost** One more turn of the dispatcher for a task's first such job. No format changes.
