package queue

import (
	"maps"
	"testing"

	"example.org/tess/internal/control/catalog"
)

func TestNoTaskExpiresAfterGoingBack(t *testing.T) {
	keeps := map[uint64]int64{1: 1000, 2: 1000}
	later := Wishes{keeps, map[string]*catalog.Header{"published@1": {Seal: &catalog.Seal{SourceTask: 1}}}}
	if got := later.Since(Wishes{keepsMs: keeps}).keepsMs; !maps.Equal(got, map[uint64]int64{1: 0, 2: 0}) {
		t.Errorf("the times that change are %v", got)
	}
}
