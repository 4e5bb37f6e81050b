# A leader that could not measure its disk kept the lead

**Found by** an independent model tester of the control plane.

**How it showed.** With the leader's mount hung, one `submit` took 37 s. By reading, a `statfs` that fails refused every submission for good.

**Cause.** Each submission measured the disk with no deadline, and the loop that hands the lead over passed over errors.

**Fix.** A matchmaker waits five seconds for the answer, and only once while it hangs. A leader that gets none, or an error, hands over to a member with room. The same run now takes 6 s, and the check names the cause.

**Test.** `TestALeaderThatIsLowOnDiskYieldsToOneWithRoom` and `TestACallThatHangsIsMadeAndWaitedForOnce`.

**Cost.** A goroutine for each measurement.
