package peer

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.org/tess/internal/bench/job"
	"example.org/tess/internal/bench/scenario"
)

// Command is the first argument with which the running binary must call [Wrap].
const Command = "peer-job"

// Wrap is the script that a user of HTCondor puts around the scenario's program, and returns its exit code. It has the
// program save and exit 85 at an interval, points it at the region's cache, and uploads its result.
//
// The arguments are the interval, the socket, the job's name and its inputs, each as ORIGIN/PATH.
func Wrap(args []string) int {
	if len(args) < 3 {
		fmt.Fprintln(os.Stderr, "this command is run by `tessbench peer`")
		return 2
	}
	_, attempt := place(os.Getenv("_CONDOR_SCRATCH_DIR"))
	_ = os.Setenv("TESS_ATTEMPT", attempt)
	for i := 3; i < len(args); i++ {
		origin, path, _ := strings.Cut(args[i], "/")
		args[i] = os.Getenv(cacheVariable(origin)) + path
	}
	if saveS, _ := strconv.ParseFloat(args[0], 64); saveS > 0 {
		time.AfterFunc(scenario.Seconds(saveS), func() { _ = syscall.Kill(os.Getpid(), syscall.SIGTERM) })
	}
	if info, err := os.Stat(job.StateFile); err == nil && info.Size() == 0 { // see below
		_ = os.Remove(job.StateFile)
	}
	code := job.Main(job.Command, args[1:])
	if code == 0 {
		if err := upload(os.Getenv(storeVariable) + job.AttemptName(os.Getenv("TESS_TASK"), os.Getenv("TESS_JOB"), attempt, "")); err != nil {
			fmt.Fprintln(os.Stderr, err)
			code = 1
		}
	}
	if f, err := os.OpenFile(job.StateFile, os.O_CREATE, 0o644); err == nil { // HTCondor holds a job that ends without it
		_ = f.Close()
	}
	return code
}

// What a pilot's jobs find in their environment: the start of the URLs of results, and of an origin's files.
const storeVariable = "STORE"

func cacheVariable(origin string) string { return fmt.Sprintf("CACHE_%x", origin) }

func upload(url string) error {
	result, err := os.ReadFile(job.ResultFile)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(context.Background(), http.MethodPut, url, bytes.NewReader(result))
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		return fmt.Errorf("upload the result: %s", resp.Status)
	}
	return nil
}
