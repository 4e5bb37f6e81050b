package units

import (
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Rate is a number of bytes a second.
type Rate float64

// ParseRate reads a rate such as 10Gb/s, 10Gbit/s, 10Gbps or 1.25GB/s. A small b counts bits, as it does for links.
func ParseRate(text string) (Rate, error) {
	amount, perSecond := strings.CutSuffix(strings.TrimSpace(text), "/s")
	if !perSecond {
		amount, perSecond = strings.CutSuffix(amount, "ps")
	}
	number, bits := strings.CutSuffix(strings.Replace(amount, "bit", "b", 1), "b")
	if bits {
		number += "B"
	}
	size, err := ParseSize(number)
	if err != nil || !perSecond || !strings.HasSuffix(number, "B") {
		return 0, fmt.Errorf("%q is not a rate: write it like 10Gb/s for bits or 1.25GB/s for bytes", text)
	}
	if bits {
		return Rate(size) / 8, nil
	}
	return Rate(size), nil
}

// MarshalText implements encoding.TextMarshaler.
func (r Rate) MarshalText() ([]byte, error) {
	return []byte(strings.TrimSuffix(Size(r).String(), "B") + "B/s"), nil
}

// UnmarshalYAML reads a rate, and names the line of a bad one.
func (r *Rate) UnmarshalYAML(node *yaml.Node) (err error) {
	*r, err = ParseRate(node.Value)
	return atLine(node, err)
}
