// Package units reads and prints sizes and times as people type them: 4GB, 4GiB, 90m, 2h, 7d.
//
// Size and Duration serve as command-line flags and as YAML and JSON values.
package units

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"example.org/tess/internal/platform/lazy"
)

// Size is a number of bytes.
type Size int64

// Decimal and binary multiples of a byte.
const (
	KB Size = 1000
	MB      = 1000 * KB
	GB      = 1000 * MB
	TB      = 1000 * GB
	PB      = 1000 * TB

	KiB Size = 1 << 10
	MiB Size = 1 << 20
	GiB Size = 1 << 30
	TiB Size = 1 << 40
	PiB Size = 1 << 50
)

const prefixes = "kMGTP"

// A comma is refused: "1,500MB" means 1.5 MB or 1.5 GB depending on who typed it.
var sizePattern = lazy.Regexp(`(?i)^(\d{1,20}(?:\.\d{0,20})?|\.\d{1,20})[\s\p{Zs}]*(?:([kmgtp])(i?))?b?$`)

// ParseSize reads a size such as 4GB, 4GiB, 1.5 TB or 512. A bare number counts bytes, and 4G is 4GB.
func ParseSize(text string) (Size, error) {
	m := sizePattern().FindStringSubmatch(strings.TrimSpace(text))
	if m == nil {
		return 0, fmt.Errorf("%q is not a size: write it like 500MB, 1.5GB or 4GiB", text)
	}
	n, _ := new(big.Rat).SetString(m[1])
	if m[2] != "" {
		base := KB
		if m[3] != "" {
			base = KiB
		}
		for range 1 + strings.Index(strings.ToLower(prefixes), strings.ToLower(m[2])) {
			n.Mul(n, big.NewRat(int64(base), 1))
		}
	} else if !n.IsInt() {
		return 0, fmt.Errorf("%q is not a whole number of bytes: add a unit, as in %sGB", text, m[1])
	}
	bytes := new(big.Int).Quo(n.Num(), n.Denom())
	if !bytes.IsInt64() {
		return 0, fmt.Errorf("the size %q is too large", text)
	}
	return Size(bytes.Int64()), nil
}

// String gives the shortest whole-number form that ParseSize reads back exactly.
func (s Size) String() string {
	if s == 0 {
		return "0"
	}
	best := fmt.Sprintf("%dB", int64(s))
	decimal, binary := KB, KiB
	for _, prefix := range prefixes {
		if form := fmt.Sprintf("%d%cB", s/decimal, prefix); s%decimal == 0 && len(form) < len(best) {
			best = form
		}
		if form := fmt.Sprintf("%d%siB", s/binary, strings.ToUpper(string(prefix))); s%binary == 0 && len(form) < len(best) {
			best = form
		}
		decimal, binary = decimal*KB, binary*KiB
	}
	return best
}

// Human rounds to three digits for display, as in "1.25 GB".
func (s Size) Human() string {
	if s < KB {
		return fmt.Sprintf("%d B", int64(s))
	}
	n, i := float64(s)/1000, 0
	for ; n >= 999.5 && i < len(prefixes)-1; i++ {
		n /= 1000
	}
	return fmt.Sprintf("%s %cB", strconv.FormatFloat(n, 'g', 3, 64), prefixes[i])
}

// Set implements pflag.Value.
func (s *Size) Set(text string) (err error) {
	*s, err = ParseSize(text)
	return err
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// UnmarshalYAML reads a size, and names the line of a bad one.
func (s *Size) UnmarshalYAML(node *yaml.Node) error { return atLine(node, s.Set(node.Value)) }

func atLine(node *yaml.Node, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w", node.Line, err)
}
