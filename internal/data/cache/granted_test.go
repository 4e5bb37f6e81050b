package cache

import (
	"errors"
	"testing"
	"time"

	"example.org/tess/api"
	"example.org/tess/internal/data/content"
	"example.org/tess/internal/data/sealed"
	"example.org/tess/internal/platform/auth"
	"example.org/tess/internal/platform/dial"
)

func TestAnotherRegionsCacheBorrowsOnlyWhatItIsGranted(t *testing.T) {
	l := newLoan(t, longLease, "l0")
	f, rogue := l.held(2*block, 2), l.borrower.node
	client := dial.WithToken(rogue.Dialer.Bulk(api.Role_ROLE_CACHE), func() string { return rogue.Token(auth.Data) })
	defer client.CloseIdleConnections()
	for entry, granted := range map[*api.File]bool{l.Granted(f.entry): true, f.entry: false, {Id: f.entry.GetId(), Size: f.entry.GetSize()}: false} {
		fetch, err := content.NewFetch(entry, "")
		must(t, err)
		fetch.Address, fetch.Count, fetch.Patience = l.lenders[0].node.Address, 1, time.Minute
		if err := fetch.Do(t.Context(), client, func(content.File, content.Block) error { return nil }); (err == nil) != granted {
			t.Errorf("granted is %t, and it got %v", granted, err)
		}
	}
}

// An origin is shown the token of each cache that calls it.
func TestAnOriginCannotReadWithACachesToken(t *testing.T) {
	r := newRegion(t, longLease, 1, 1, 64<<20)
	f, c, rogue := r.add(block), r.caches["c0"], r.Join(&api.Node{Name: "rogue", Role: api.Role_ROLE_ORIGIN}, "")
	client := sealed.NewClient(rogue.Dialer, api.Role_ROLE_CACHE)
	defer client.Close()
	req := &api.ReadRequest{Input: &api.Input{File: f.entry, Capability: c.node.Token(auth.Data)}, Count: 1, View: c.members.current().id}
	err := client.Do(t.Context(), sealed.Fetch{Address: c.node.Address, Request: req, File: content.FileOf(f.entry), Patience: time.Minute}, func(sealed.Batch) error { return nil })
	if !errors.Is(err, content.ErrDenied) {
		t.Errorf("got %v", err)
	}
}
