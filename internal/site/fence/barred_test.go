package fence

import (
	"net/netip"
	"testing"
)

// These tests only compare addresses. None may connect to one.

func TestTheMetadataServicesAreBarredButForTheirDNS(t *testing.T) {
	for to, want := range map[string]bool{
		"169.254.169.254:80": true, "169.254.169.254:8080": true, "[::ffff:169.254.169.254]:80": true, "[fd00:ec2::254]:80": true,
		"[fd20:ce::254]:443": true, "168.63.129.16:32526": true, "[fe80::a9fe:a9fe%eth0]:80": true, "100.100.100.200:80": true,
		"169.254.169.254:53": false, "168.63.129.16:53": false, "169.254.169.253:80": false, "127.0.0.1:80": false, "0.0.0.0:80": false,
	} {
		if Metadata().Has(netip.MustParseAddrPort(to)) != want {
			t.Errorf("%s is barred: %v", to, !want)
		}
	}
}

func TestAPortNarrowsWhatIsBarred(t *testing.T) {
	for text, want := range map[string][2]bool{"192.0.2.1": {true, true}, "192.0.2.1:80": {true, false}, "[::ffff:192.0.2.1]:81": {false, true}, "2001:db8::1": {}} {
		parsed, err := Parse(text)
		b := Barred{parsed}
		if got := [2]bool{b.Has(netip.MustParseAddrPort("192.0.2.1:80")), b.Has(netip.MustParseAddrPort("192.0.2.1:81"))}; err != nil || got != want {
			t.Errorf("%s bars ports 80 and 81: %v (%v)", text, got, err)
		}
	}
	if _, err := Parse("example.org"); err == nil {
		t.Error("a name passes for an address")
	}
}
