package pilot

import (
	"context"
	"fmt"

	"example.org/tess/internal/site/gpu"
)

// findGPUs returns how many the pilot lends.
func (p *Pilot) findGPUs() (count uint32, err error) {
	if p.gpus, err = gpu.Find(context.Background(), p.cfg.GPUs); err != nil {
		return 0, fmt.Errorf("--gpus: %w", err)
	}
	if p.gpus.Size() == 0 {
		if p.cfg.GPUs == "auto" {
			p.log.Warn("lending no GPUs, since CUDA_VISIBLE_DEVICES names none")
		}
		return 0, nil
	}
	if why := p.boxes.Isolation(); why != nil {
		return 0, fmt.Errorf("--gpus: this machine cannot keep a job from another's devices: %w", why)
	}
	return uint32(p.gpus.Size()), p.boxes.CheckMounts(p.gpus.Mounts())
}
