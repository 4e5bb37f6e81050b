package pilot

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
)

func TestAnApptainerThatCannotBeShownStopsOnlyAPilotThatAskedForIt(t *testing.T) {
	prefix := t.TempDir()
	program, token := prefix+"/bin/apptainer", prefix+"/token"
	err := errors.Join(os.Mkdir(prefix+"/bin", 0o755), os.WriteFile(program, nil, 0o755), os.WriteFile(token, nil, 0o644), os.Chmod(prefix, 0o755))
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", prefix+"/bin:"+os.Getenv("PATH"))
	for _, c := range []struct {
		name            string
		cfg             Config
		refused, images bool
	}{
		{name: "with no secret", images: true},
		{name: "only found", cfg: Config{Hide: []string{token}}},
		{name: "named", cfg: Config{Hide: []string{token}, Apptainer: program}, refused: true},
		{name: "tagged", cfg: Config{Hide: []string{token}, Tags: []string{api.ApptainerTag}}, refused: true},
		{name: "mounted anyway", cfg: Config{Hide: []string{token}, Mounts: []string{prefix}}, refused: true},
	} {
		c.cfg.Dir = t.TempDir()
		p, err := New(c.cfg)
		if err != nil {
			if !c.refused || !strings.Contains(err.Error(), "cannot keep") {
				t.Errorf("%s: %v", c.name, err)
			}
			continue
		}
		p.Close()
		if why := p.boxes.Isolation(); why != nil {
			t.Skip("no namespaces:", why)
		}
		if tagged := slices.Contains(p.machine.GetTags(), api.ApptainerTag); c.refused || tagged != c.images || (p.cfg.Apptainer != "") != c.images {
			t.Errorf("%s: it starts with the tags %v and the program %q", c.name, p.machine.GetTags(), p.cfg.Apptainer)
		}
	}
}
