package userapi_test

import (
	"testing"

	"example.org/tess/api"
)

func TestACutLogIsKnownWhateverTheLimitIsNow(t *testing.T) {
	t.Parallel()
	g := start(t, func(s *api.Settings) { s.MaxLogBytes = 3_000_000 })
	cut := g.Run("submit", "--wait", "--", "seq", "1000000")
	whole := g.Run("submit", "--wait", "--", "head", "-c", "2000000", "/dev/zero")
	g.set(func(s *api.Settings) { s.MaxLogBytes = 2_000_000 - int64(len(api.LogCut)) })
	g.refuses("max_log", "dataset", "add", "cut", "--from-task", cut, "--glob", "stdout")
	g.Run("dataset", "add", "whole", "--from-task", whole, "--glob", "stdout")
}
