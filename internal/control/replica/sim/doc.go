// Package sim tests the replicated queue in a deterministic simulation.
//
// The real core, disk and queue code runs over in-memory file systems and a
// simulated network and clock. One seed decides every delay, fault and request,
// so a failure replays exactly. What the clients saw is checked for
// linearizability against a separate model of a job.
//
//	TESS_SIM_SEEDS=1-5000 go test -timeout 1h ./internal/control/replica/sim
//	TESS_SIM_SEEDS=77 TESS_SIM_TRACE=1 go test -run Seeds ./internal/control/replica/sim
package sim
