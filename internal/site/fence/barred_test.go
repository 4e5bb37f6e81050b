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

func TestARangeBarsItsAddressesHoweverTheyAreSpelt(t *testing.T) {
	for text, want := range map[string]string{
		"192.0.2.1": "YYYY--", "192.0.2.1:80": "Y-YY--", "[::ffff:192.0.2.1]:81": "-Y----", "2001:db8::1": "-----Y", "192.0.2.77/24": "YYYYY-",
		"::ffff:192.0.2.0/120": "YYYYY-", "2001:db8::/32": "-----Y", "0.0.0.0/0": "YYYYY-", "::/0": "---Y-Y",
	} {
		parsed, err := ParseRange(text)
		c, got := Confinement{Ranges: []Range{parsed}, NameServers: []netip.Addr{netip.MustParseAddr("192.0.2.53")}}, ""
		for _, to := range []string{"192.0.2.1:80", "192.0.2.1:81", "[::ffff:192.0.2.1]:80", "[64:ff9b::c000:201]:80", "192.0.2.2:53", "[2001:db8::1%lo]:80"} {
			got += map[bool]string{true: "Y", false: "-"}[c.bars(netip.MustParseAddrPort(to))]
		}
		if err != nil || got != want || c.bars(netip.MustParseAddrPort("192.0.2.53:53")) {
			t.Errorf("%s bars %s, not %s, or the name server (%v)", text, got, want, err)
		}
	}
	for _, text := range []string{"example.org", "192.0.2.0/33", "192.0.2.0/24:80", "192.0.2.1:0", ""} {
		if _, err := ParseRange(text); err == nil {
			t.Errorf("%q passes for a range", text)
		}
	}
}
