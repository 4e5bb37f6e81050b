package replay

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/bench/export"
	"example.org/tess/internal/localgrid"
)

// saveHours keeps the grid's own account of the night, as an operator would get it. A build that has none leaves its error there.
func (m *machine) saveHours(ctx context.Context, zero time.Time) {
	for name, form := range map[string]string{"hours.txt": "--json=false", "hours.json": "--json"} {
		out, _ := exec.CommandContext(ctx, m.work.path("bin", "tessbench"), AsTess, "grid", "--report", form,
			"--config", localgrid.ConfigPath(m.work.grid()), "--from", zero.UTC().Format(time.RFC3339Nano)).CombinedOutput()
		if err := os.WriteFile(filepath.Join(m.out, name), out, 0o644); err != nil {
			m.say("%v", err)
		}
	}
}

func (m *machine) export(ctx context.Context, zero time.Time) {
	night, err := export.From(ctx, m.admin, &api.HoursRequest{FromMs: zero.UnixMilli()})
	if err == nil {
		err = night.Save(filepath.Join(m.out, "exported"))
	}
	if err != nil {
		m.say("export the night: %v", err)
	}
}
