package parcel

import (
	"bytes"

	"github.com/zeebo/blake3"
)

// ParseHead reads what Manifest.Head gives, for a caller that has no hash to check it against.
func ParseHead(head []byte) (*Manifest, error) {
	return ReadManifest(bytes.NewReader(head), blake3.Sum256(head[min(lengthBytes, len(head)):]))
}
