package backend

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"example.org/tess/internal/platform/waittest"
)

func TestASetupsTimeIsTakenOffThePilots(t *testing.T) {
	job := Job{Program: "echo", TokenFile: "token", Time: time.Hour, Setup: "sleep 1.1"}
	out, err := exec.Command("/bin/sh", "-c", job.script("a", "", "exec")).Output()
	check(t, err)
	m := regexp.MustCompile(`--lifetime (\d+)s `).FindSubmatch(out)
	if m == nil {
		t.Fatalf("the pilot got %s", out)
	}
	if left, _ := strconv.Atoi(string(m[1])); left >= 3600 || left < 3000 {
		t.Errorf("the pilot got %s", out)
	}
	job.Time = time.Second
	if out, err := exec.Command("/bin/sh", "-c", job.script("a", "", "exec")).Output(); err == nil {
		t.Errorf("a pilot with no time left got %s", out)
	}
}

func TestASetupMayLeaveIFSChanged(t *testing.T) {
	for _, setup := range []string{"IFS=:", "IFS=", "IFS=.", "unset IFS", "set -u"} {
		job := Job{Program: "echo", TokenFile: "token", Time: time.Hour, Setup: setup}
		out, err := exec.Command("/bin/sh", "-c", job.script("a", "", "exec")).CombinedOutput()
		if err != nil || !regexp.MustCompile(`--lifetime 3\d{3}s `).Match(out) {
			t.Errorf("after %s the pilot got %s: %v", setup, out, err)
		}
	}
}

func TestASetupsHelperDoesNotKeepALocalPilotsPlace(t *testing.T) {
	job := newJob(t, t.TempDir())
	job.Setup = "while [ -d '" + job.Logs + "' ]; do sleep 0.1; done &"
	local := Local{job}
	listed := func() int {
		pilots, err := local.List(t.Context())
		check(t, err)
		return len(pilots)
	}
	check(t, local.Start(t.Context(), "tess-a-1"))
	awaitFile(t, job.Logs+"/tess-a-1.began")
	if listed() != 1 {
		t.Fatal("a running pilot is not listed")
	}
	check(t, os.WriteFile(job.Logs+"/tess-a-1.quit", nil, 0o644))
	waittest.Until(t, "the pilot's end", func() bool { return listed() == 0 })
}
