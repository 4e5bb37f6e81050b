package job

import (
	"context"
	"maps"
	"strings"

	"example.org/tess/internal/site/gpu"
)

// takeGPUs waits for the job's devices, which one that it displaces may still hold, and has its sandbox show them and their driver.
func (a *Attempt) takeGPUs(ctx context.Context) (err error) {
	if !a.b.GetNeeds().WantsGPUs() {
		return nil
	}
	pool, tenant := a.runner.cfg.GPUs, &a.setup.tenant
	a.meter.Admit(func() { a.gpus, err = pool.Take(ctx, int(a.b.GetNeeds().GetResources().GetGpus())) })
	if err != nil {
		return err
	}
	tenant.Devices = a.gpus.Devices()
	maps.Copy(tenant.Mounts, pool.Mounts())
	a.env = append(a.env, a.gpus.Env()...)
	if a.setup.hasImage() {
		return nil // the variable would replace the image's own
	}
	search := gpu.Libraries
	for _, setting := range a.env {
		if own, ok := strings.CutPrefix(setting, "LD_LIBRARY_PATH="); ok {
			search = strings.TrimPrefix(own+":"+gpu.Libraries, ":")
		}
	}
	a.env = append(a.env, "LD_LIBRARY_PATH="+search)
	return nil
}
