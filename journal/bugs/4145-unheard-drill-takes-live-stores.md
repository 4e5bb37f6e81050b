# A drill whose restore heard no store still overwrites the live grid's log

**Found by** an independent model tester of the stores' fixes. **Open.** This is its report.

Rank 2, LOSS.

Trigger: `restore --backup-only` beside a live grid cannot reach the stores (here a dead --proxy). It does not say so, and prints "Next: tess matchmaker ...". That is started, hears the live leader, and waits. The live matchmakers are stopped for 10 s and started again. They are "replaced"; the next restore says that nothing is lost, and a committed task is gone.

Cause: internal/control/logtail/recover.go:100 marks a drill only if a store said Led; with none heard, Succession.Stores is empty too, so office.judge never says errOvertaken. replica/core/history.go:137 takes a refused connection for the old group's end. By reading, stores of 0.7.0 never say Led either. To try: have --backup-only stop for silent stores unless --without names them.

Runs: 2 of 2; 0.7.0 has it too (1 of 1); control passes.
