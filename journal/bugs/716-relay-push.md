# A relay could repeat a push of over 64 MiB for ever

**Found by** an independent model reviewer of the control plane, by reading.

**How it showed.** Not seen in a run. Thirty-three full requests pass what the leader reads, and were sent together again.

**Cause.** A push was cut by count.

**Fix.** It is also cut at 8 MiB.

**Test.** `TestAPushIsCutByBytes`.

**Cost.** Each request is sized once more. Not measured.
