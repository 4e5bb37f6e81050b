package cli

import (
	"io"
	"os"
	"strings"
	"testing"
)

func TestNoCommandTakesAURLForAPath(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("TESS_CONFIG", "absent.yaml")
	submitFile := t.TempDir() + "/job.sub"
	if err := os.WriteFile(submitFile, []byte("executable = /bin/true\noutput = root://host//out\nqueue\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for line, refused := range map[string]bool{
		"get 17 root://127.0.0.1:1//store/top":                       true,
		"get 17 davs:/host/top":                                      true, // as Python's Path leaves it
		"run-local 17.3 --dir s3://bucket/out":                       true,
		"submit --send a --send https://host/a.py -- true":           true,
		"dataset upload d a root://host//b":                          true,
		"software add hep https://host/env":                          true,
		"admin backup s3://bucket/backup":                            true,
		"admin init --dir m --address 127.0.0.1:1 --save file:///me": true,
		"submit --condor " + submitFile:                              true,
		"get 17 ./root://results":                                    false,
		"get 17 run:2":                                               false,
		"submit --env A=root://host -- xrdcp root://host//a .":       false,
		"dataset add d root://host//a":                               false,
	} {
		var said strings.Builder
		code := Main(strings.Fields(line), io.Discard, &said)
		if got := code == exitUsage && strings.Contains(said.String(), "is a URL"); got != refused {
			t.Errorf("%s: exit %d, %s", line, code, &said)
		}
	}
	if left, _ := os.ReadDir("."); len(left) > 0 {
		t.Errorf("they wrote %v", left)
	}
}
