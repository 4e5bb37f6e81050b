package units

import "testing"

func TestParseRate(t *testing.T) {
	for text, want := range map[string]Rate{"10Gb/s": 1.25e9, "10 Gbit/s": 1.25e9, "10Gbps": 1.25e9, "1.25GB/s": 1.25e9, "1MiB/s": 1 << 20, "7B/s": 7} {
		if got, err := ParseRate(text); err != nil || got != want {
			t.Errorf("%s: got %v, %v", text, got, err)
		}
		spelt, _ := want.MarshalText()
		if got, err := ParseRate(string(spelt)); err != nil || got != want {
			t.Errorf("%s: got %v, %v", spelt, got, err)
		}
	}
	for _, text := range []string{"10", "10G/s", "10GB", "fast", ""} {
		if got, err := ParseRate(text); err == nil {
			t.Errorf("%q: got %v", text, got)
		}
	}
}
