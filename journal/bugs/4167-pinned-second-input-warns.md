# 4167: A repeated key warned of a second input whose version it named

**Found by** an independent model tester of the fixes.

**How it showed.** `--with gains=calibration@1` was told to use another key once there was a second version.

**Cause.** The fix of 4023 landed without the line that passes on which second inputs were asked for.

**Fix.** That line.

**Test.** `TestASecondInputKeepsItsVersion`

**Cost.** None.
