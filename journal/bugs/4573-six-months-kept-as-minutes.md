# 4573: `keep_outputs: 6m` removed outputs after six minutes

**Found by** an independent model tester, as a lead.

**How it showed.** That, and `keep_outputs: forever` was refused.

**Cause.** Only a capital M counted as ambiguous, and the setting had another parser than `--keep`.

**Fix.** Both refuse a lone number of under 60 with `m`, and take `forever`. A stored time of minutes is written as `6min`.

**Test.** `TestOutputsAreNotKeptForMinutesWhereMonthsMayBeMeant`.

**Cost.** `--keep 30m` must be written `30min`.
