package cache

import (
	"log/slog"
	"testing"

	"example.org/tess/internal/data/blockstore"
	"example.org/tess/internal/data/checkpoint"
)

func TestWhatJobsMayPinFitsBesideAllSavesAndParts(t *testing.T) {
	const capacity = 64 << 20
	blocks, err := blockstore.Open(t.TempDir(), capacity, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer blocks.Close()
	if err := blocks.Reserve(checkpoint.WithParts(CheckpointLimit(capacity))); err != nil {
		t.Fatal(err)
	}
	if room := blocks.Room(); room < Pinnable(capacity) {
		t.Errorf("jobs may pin %d bytes, and there is room for %d", Pinnable(capacity), room)
	}
}
