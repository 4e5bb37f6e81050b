package simdisk

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"example.org/tess/internal/platform/durable"
)

// outcomes lists what a file holds after each of many cuts, which follow write or come during its sync of this number.
func outcomes(t *testing.T, disks *Disks, syncs int, write func(path string) error) []string {
	var err error
	seen := map[string]bool{}
	for seed := uint64(0); seed < 200 && err == nil; seed++ {
		dir, cuts := t.TempDir(), 0
		path := filepath.Join(dir, "f")
		err = os.WriteFile(path, []byte("a"), 0o600)
		outage := disks.Threaten([]string{dir}, syncs, seed, func() { cuts++ })
		err = errors.Join(err, write(path))
		left, cutErr := outage.Strike()
		err = errors.Join(err, cutErr, left[dir].Put(dir))
		text, _ := os.ReadFile(path)
		if seen[string(text)] = true; cuts != 1 {
			t.Fatalf("the power went %d times", cuts)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(maps.Keys(seen))
}

func TestOnlyWhatWasSyncedIsSureToStay(t *testing.T) {
	disks, err := Intercept()
	if errors.Is(err, syscall.EBUSY) {
		t.Skip("it has run in this process already")
	} else if err != nil {
		t.Fatal(err)
	}
	replace := func(path string) error { return durable.WriteFile(path, []byte("xy"), 0o600) }
	for name, c := range map[string]struct {
		syncs int
		write func(string) error
		want  []string
	}{
		"a plain write":              {9, func(path string) error { return os.WriteFile(path, []byte("abc"), 0o600) }, []string{"a", "ab", "abc"}},
		"a durable one":              {9, replace, []string{"xy"}},
		"a cut in its folder's sync": {1, replace, []string{"a", "xy"}},
		"a cut in its file's sync":   {0, replace, []string{"a"}},
		"a rename with no sync before it": {9, func(path string) error {
			return errors.Join(os.WriteFile(path+"~", []byte("xy"), 0o600), durable.Rename(path+"~", path))
		}, []string{"", "x", "xy"}},
	} {
		if got := outcomes(t, disks, c.syncs, c.write); !slices.Equal(got, c.want) {
			t.Errorf("%s left %q, not %q", name, got, c.want)
		}
	}
}
