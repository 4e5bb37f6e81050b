package userapi

import (
	"github.com/cockroachdb/pebble/v2"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
)

func checkPriority(priority int32) error {
	if priority < -api.MaxPriority || priority > api.MaxPriority {
		return invalid("a priority must lie between -%d and %[1]d", api.MaxPriority)
	}
	return nil
}

// setPriority gives a new task the priority that was asked for. A retry or a merge has that which its first task has now.
func setPriority(r pebble.Reader, info *queue.Info) error {
	first := info.GetRetryOf()
	if first == 0 && info.GetMerges() != "" {
		first = info.GetSources()[0]
	}
	if first != 0 {
		p, err := queue.ReadProgress(r, first)
		info.Priority = p.GetPriority()
		return err
	}
	if info.Priority = info.GetSpec().GetPriority(); info.Priority == 0 {
		return nil
	}
	return checkPriority(info.Priority)
}
