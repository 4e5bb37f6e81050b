# 8960: a lone racer on a drained host loses its images at a reclaim

**Found by** the model that tested [the fix of 8901](8900-lone-racers-and-images.md), which caused it. **Open.** No fix has been tried.

**How it showed.** A racer outlived its rival on a drained host, while another machine of its class was busy. After 30 s of work its pilot was stopped with notice, and the job went back to the rival's early image.
Before the fix, the racer left at once, waited for the busy machine, and lost nothing. With no drain it loses nothing either.

**Cause.** A racer's images become the job's own only when it is told to leave, and not at a reclaim. `Resumable` now withholds that order unless a machine is idle, though a job with an image would wait for a busy one.

**Why the fix stays.** Without it, a drain alone can cost a job all its work. This needs a reclaim as well. The rule to try is that a lone racer's images become the job's own when it is reclaimed.

**The script of 8903.** It was deleted with the fix, though it still failed, and has been put back. Its last pilot is of this build, and so refuses the image. That is a real loss, which a grid that is all 0.9.0 does not have.

| Its last pilot | Before the fix | With the fix | All of 0.9.0 |
|---|---|---|---|
| This build's | Fails | Fails | Does not apply |
| Of 0.9.0 | Fails | Passes | Passes |

**Tests.** The scripts of 8903 and 8960 are in `known-issues/saving/`.
