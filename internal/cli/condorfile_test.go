package cli

import (
	"os"
	"strings"
	"testing"

	"example.org/tess/internal/syntax/units"
)

func TestFlagsBesideASubmitFileCountOrAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("job.sub", []byte("shell = :\nrequest_cpus = 3\nrequest_memory = 100\nqueue\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	o, _, err := readCondorFile("job.sub", &taskOptions{needOptions: needOptions{Cores: 2}, Output: list{"files/*.root"}})
	if err != nil {
		t.Fatal(err)
	}
	if job := o.Jobs[0]; job.Cores != 0 || job.Memory != 100*units.MiB {
		t.Errorf("with --cores, the job has needs of its own of %+v", job.needOptions)
	}
	for want, given := range map[string]*taskOptions{
		"--checkpoint": {Checkpoint: "state"},
		"--stay-up":    {StayUp: true},
		"--each":       {Each: sweeps{{Name: "syst"}}},
		"--output":     {Output: list{"*.root"}},
		"NAME=VALUE":   {Env: settings{"x"}},
	} {
		if _, _, err := readCondorFile("job.sub", given); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a refusal that names %s", err, want)
		}
	}
}
