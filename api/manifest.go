package api

import (
	"google.golang.org/protobuf/proto"
	"lukechampine.com/blake3"
)

// Encode gives the bytes that a parcel starts with, after their length.
func (m *Manifest) Encode() ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(m)
}

// Hash is what Stored.manifest_hash must equal. It is nil for a manifest that cannot be encoded.
func (m *Manifest) Hash() []byte {
	text, err := m.Encode()
	if err != nil {
		return nil
	}
	sum := blake3.Sum256(text)
	return sum[:]
}
