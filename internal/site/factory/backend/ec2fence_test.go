package backend

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestAnInstanceStartsItsPilotOnlyOnceJobsAreKeptFromItsMetadata(t *testing.T) {
	for status, starts := range map[string]bool{"0": true, "2": false} {
		bin := t.TempDir()
		for name, rest := range map[string]string{"shutdown": "", "tess": "", "ip": "exit " + status} {
			check(t, os.WriteFile(bin+"/"+name, []byte("#!/bin/sh\necho "+name+" \"$*\"\n"+rest+"\n"), 0o755))
		}
		e := &EC2{job: Job{Program: "tess", TokenFile: "/token", Time: time.Hour}}
		boot := exec.Command("/bin/sh", "-c", e.userData("p"))
		boot.Env = []string{"PATH=" + bin} // only stand-ins, which print their arguments
		out, _ := boot.Output()
		before, _, started := strings.Cut(string(out), "tess pilot")
		if started != starts || !strings.Contains(before, "ip -4 rule add uidrange 65534-65534 to 169.254.169.254 prohibit\n") || !strings.HasSuffix(string(out), "shutdown -h now\n") {
			t.Errorf("where ip exits %s, the instance runs:\n%s", status, out)
		}
	}
}
