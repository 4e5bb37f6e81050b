package job

import "os"

// Any binary that links this package is the job program too. Running it from
// init spares each start the initialisation of the servers in the same binary.
func init() { //nolint:gochecknoinits // See above.
	if len(os.Args) > 1 && (os.Args[1] == Command || os.Args[1] == StepCommand || os.Args[1] == MergeCommand) {
		os.Exit(Main(os.Args[1], os.Args[2:]))
	}
}
