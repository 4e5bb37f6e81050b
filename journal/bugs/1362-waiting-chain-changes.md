# A chain that waited through the upgrade was planned under new rules

**Found by** independent model testers of the operator's tools and of the clients (also part of 1342).

**How it showed.** A task that 0.5.0 accepted with `--glob '*'` committed without the logs that the pattern had picked. A waiting merge with `H_{T}` in its command failed.

**Cause.** A chained task is planned when it starts, and did not say whose rules it was accepted under.

**Fix.** A new one is marked, once all matchmakers are upgraded. One with no mark keeps the old rules for logs and braces.

**Test.** `TestUpgradeFromRelease05`, "chains that wait through it mean what they meant".

**Cost.** One gated field. Chains that are submitted in mid-upgrade have the old rules too.
