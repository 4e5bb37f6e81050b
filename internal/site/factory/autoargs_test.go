package factory

import (
	"errors"
	"os"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestBadArgumentsAreRefusedWithProgramAuto(t *testing.T) {
	dir, token := t.TempDir(), nodetest.New(t, nil).Invitation(&api.Node{Role: api.Role_ROLE_SITE, Name: "s0"})
	const text = "join: '@token'\nbackend: slurm\nmax_cores: 64\npilot: {cores: 8, time: 4h, program: auto, args: [--bogus]}\n"
	if err := errors.Join(os.WriteFile(dir+"/token", []byte(token), 0o600), os.WriteFile(dir+"/site.yaml", []byte(text), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, err := Load(dir+"/site.yaml", func([]string) error { return errors.New("unknown flag") })
	if err == nil {
		t.Error("the site's file is accepted")
	}
	if _, err := Load(dir+"/site.yaml", func([]string) error { return nil }); err != nil {
		t.Errorf("with sound arguments: %v", err)
	}
}
