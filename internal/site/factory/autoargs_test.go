package factory

import (
	"errors"
	"os"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/bugtest"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestBadArgumentsAreRefusedWithProgramAuto(t *testing.T) {
	dir, token := t.TempDir(), nodetest.New(t, nil).Invitation(&api.Node{Role: api.Role_ROLE_SITE, Name: "s0"})
	const text = "join: '@token'\nbackend: slurm\nmax_cores: 64\npilot: {cores: 8, time: 4h, program: auto, args: [--bogus]}\n"
	if err := errors.Join(os.WriteFile(dir+"/token", []byte(token), 0o600), os.WriteFile(dir+"/site.yaml", []byte(text), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, err := Load(dir+"/site.yaml", func([]string) error { return errors.New("unknown flag") })
	bugtest.Shows(t, err == nil, "2561: the site's file is accepted", err)
}
