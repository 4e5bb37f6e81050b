# Three sound matchmakers of five elected nobody

**Found by** an independent model tester, who lost one site at a time on a running grid while other servers restarted.

**How it showed.** Two matchmakers died as a third restarted. The three that were left had sound disks and all their stores, and had no leader for as long as the run waited.

**Cause.** A member that restarts while another is silent asks, after a second, to be replaced. The leader proposed its removal because the others were active, which a member stays for a second after its death.
The removal could not commit, since a member [does not acknowledge its own](../gate.md), and every later leader held it too.

**Fix.** The leader first logs an empty entry, and proposes the removal only once enough of the others have that. An operator's removal already did so.

In the simulation, with one member down, the next restarted and a third killed after a gap, six seeds for each 25 ms:

| | Gaps that stop the group |
|---|---|
| Before | 50 to 1,050 ms |
| After | 1,000 to 1,050 ms, which is [the replacement itself](5036-loss-during-a-replacement.md) |

**Test.** `TestAMemberIsNotReplacedOnTheWordOfOneThatHasJustDied`.

**Cost.** One more entry for each replacement.
