package catalog

import (
	"errors"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/record"
)

func TestADatasetsSizeNeverWrapsRound(t *testing.T) {
	f := newFixture(t)
	add := func(offset uint64, path string, size int64) error {
		return f.apply(&Command{Kind: &Command_ProvenAppend{&Append{Key: "k", Name: "d", Offset: offset, Files: []*api.File{{Path: path, Size: size}}}}}).Err
	}
	f.check(add(0, "a", 1<<62))
	f.check(add(0, "a", 1<<62)) // a repeat adds nothing
	if err := add(1, "b", 1<<62); !errors.Is(err, record.ErrInvalid) {
		t.Errorf("got %v", err)
	}
	f.check(add(1, "b", 1<<62-1))
}
