package backend

import (
	"os"
	"os/exec"
	"testing"
)

func TestAPilotIsToldWhichPathsAreTheFactorys(t *testing.T) {
	program := t.TempDir() + "/tess"
	if err := os.WriteFile(program, []byte(`printf %s "$TESS_FACTORY_PATHS"`), 0o600); err != nil {
		t.Fatal(err)
	}
	j := Job{Program: program, FactoryPaths: []string{"/srv/it's $here", "/etc/tess/site.token"}}
	out, err := exec.CommandContext(t.Context(), "sh", "-c", j.script("p", "", "exec sh")).CombinedOutput()
	if string(out) != "/srv/it's $here:/etc/tess/site.token" {
		t.Errorf("it is told %q: %v", out, err)
	}
}
