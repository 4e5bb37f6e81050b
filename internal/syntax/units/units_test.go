package units

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestParseSize(t *testing.T) {
	for text, want := range map[string]Size{
		"4GB": 4 * GB, "4GiB": 4 * GiB, " 1.5 tb ": 1500 * GB, "512": 512, "2G": 2 * GB, "2Gi": 2 * GiB,
		"0": 0, ".5kB": 500, "7B": 7, "1.1MB": 1100 * KB, "3.GB": 3 * GB,
	} {
		if got, err := ParseSize(text); err != nil || got != want {
			t.Errorf("ParseSize(%q) = %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "GB", "-1GB", "1,5GB", "1.5", "4XB", "1e3", "99999PB"} {
		if got, err := ParseSize(text); err == nil {
			t.Errorf("ParseSize(%q) = %d, want an error", text, got)
		}
	}
}

func TestParseDuration(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"90m": 90 * time.Minute, "1h 30 min": 90 * time.Minute, "1.5H": 90 * time.Minute, "01:30:00": 90 * time.Minute,
		"1H30M": 90 * time.Minute, "2M30S": 150 * time.Second, "6 Min": 6 * time.Minute, "7d": 7 * Day, "0": 0, "0.1s": 100 * time.Millisecond,
	} {
		if got, err := ParseDuration(text); err != nil || got != want {
			t.Errorf("ParseDuration(%q) = %v, %v; want %v", text, got, err, want)
		}
	}
	for _, text := range []string{"", "90", "-1h", "1:30", "1h30", "1,5h", "2 months", "6M", "6 M", "1.5M", "1M15d", "15d1M", "1M12h", "999999999d"} {
		if got, err := ParseDuration(text); err == nil {
			t.Errorf("ParseDuration(%q) = %v, want an error", text, got)
		}
	}
}

func TestPrintedFormsReadBack(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		size := Size(rng.Int64N(5000)) * []Size{1, KB, MiB, GB, TiB}[rng.IntN(5)]
		if got, err := ParseSize(size.String()); err != nil || got != size {
			t.Fatalf("%d printed as %s, read as %d, %v", int64(size), size, got, err)
		}
		d := time.Duration(rng.Int64N(500)) * []time.Duration{time.Millisecond, time.Second, time.Minute, time.Hour}[rng.IntN(4)]
		if got, err := ParseDuration(Duration(d).String()); err != nil || got != d {
			t.Fatalf("%v printed as %s, read as %v, %v", d, Duration(d), got, err)
		}
	}
}

func TestDisplay(t *testing.T) {
	for _, c := range [][2]string{
		{(4 * GiB).String(), "4GiB"},
		{(1500 * MB).String(), "1500MB"},
		{Size(999_999).Human(), "1 MB"},
		{Size(1_254_000_000).Human(), "1.25 GB"},
		{Duration(2 * time.Hour).String(), "2h"},
		{Duration(4230 * time.Millisecond).Human(), "4.2s"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %s, want %s", c[0], c[1])
		}
	}
}
