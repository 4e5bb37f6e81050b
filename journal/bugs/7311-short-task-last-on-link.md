# A task of 21 short jobs was last on the link

**Found by** an independent model tester of the scheduler.

**How it showed** Of 21 jobs, two or three had started after 75 s, beside six idle slots. Twenty took 12 s.

**Cause** Links go by work per byte, and only tasks of up to 20 jobs fell due at once.

**Fix** A task in turn falls due after about the time that the link needs for all its inputs. That wait grows with its square, so large tasks gain nothing. Letting every task with a near turn fall due at once broke the order of long jobs in two tests, and missed this case on real processes.

**Test** `TestAShortTaskOfOverTwentyJobsIsNotLastOnTheLink`. Whether this also ends 6006, a starved user in the night at full size, has not been checked.

**Cost** Such tasks share the half of the link that due jobs may have.
