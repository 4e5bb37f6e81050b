# 8805: a job's mounts take time by the square of their number

**Found by** the model that tested [the fix of 8430](8430-8438-reuse-missed-names-in-another-root.md), which caused it. **Open**, and no fix has been tried. That fix stays, since the old bug gave wrong answers.

**How it shows.** At a site with a `--mount`, 1,200 binds took 7.7 s on a shared machine, and 0.2 s in 0.9.0. `tess.map` makes one for each sent file.

**Cause.** The tracer drops both trees of mounts at every mount, and the next lookup parses both `mountinfo` files again (`trace/mounts.go`).

**Test.** `known-issues/others/8805-many-mounts-are-slow.py`.
