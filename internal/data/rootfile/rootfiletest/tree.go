// Package rootfiletest makes ROOT files for tests that have no ROOT.
package rootfiletest

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"go-hep.org/x/hep/groot/riofs"
	"go-hep.org/x/hep/groot/rtree"

	"example.org/tess/api"
	"example.org/tess/internal/data/rootfile"
)

// Tree returns a file whose tree Events has the columns a to j, each with so many baskets of about 100 kB of random numbers.
func Tree(t testing.TB, seed uint64, baskets int) []byte {
	const basketEntries = 12_500
	writing.Lock()
	defer writing.Unlock()
	path := filepath.Join(t.TempDir(), "tree.root")
	file, err := riofs.Create(path)
	check(t, err)
	values := make([]uint64, 10)
	var columns []rtree.WriteVar
	for i := range values {
		columns = append(columns, rtree.WriteVar{Name: string(rune('a' + i)), Value: &values[i]})
	}
	tree, err := rtree.NewWriter(file, "Events", columns, rtree.WithoutCompression(), rtree.WithBasketSize(8*basketEntries))
	check(t, err)
	random := rand.New(rand.NewPCG(seed, 0))
	for range baskets * basketEntries {
		for i := range values {
			values[i] = random.Uint64()
		}
		_, err := tree.Write()
		check(t, err)
	}
	check(t, tree.Close())
	check(t, file.Close())
	data, err := os.ReadFile(path)
	check(t, err)
	return data
}

// groot keeps its classes in variables of its own.
var writing sync.Mutex //nolint:gochecknoglobals // see above

// Locate returns the bytes of a selection.
func Locate(t testing.TB, data []byte, s *api.Selection) rootfile.Ranges {
	located, err := new(rootfile.Reader).Locate(t.Context(), rootfile.File{Size: int64(len(data)), Fetch: func(w io.Writer, offset, length int64) error {
		_, err := w.Write(data[offset : offset+length])
		return err
	}}, []*api.Selection{s})
	check(t, err)
	return located[0]
}

func check(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}
