package checkpoint

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"

	"example.org/tess/api"
	"example.org/tess/internal/data/parcel"
)

// A save's hash comes from the server that offers it, so it shows only that nothing has rotted. The seal shows that a pilot of
// this job made the save, for this piece and attempt. Its key comes with the binding, and no cache or store has it.
// A server can still withhold a save, or offer an older one, which costs time.
//
// The seal is the first field of the note, a JSON object, where release 0.8 passes over it. A part needs none: the log has its hash.

const sealFormat = `{"seal":"%x",`

// Seal returns p as it is to be saved under id. Its note must be a JSON object with some field.
func Seal(key []byte, id *api.AttemptID, p *parcel.Parcel) (*parcel.Parcel, error) {
	return p.WithNote(append(sealOf(key, id, id.GetAttempt(), p.Hash), p.Note[1:]...))
}

func sealOf(key []byte, id *api.AttemptID, attempt uint32, unsealed parcel.Hash) []byte {
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "%s/%d/%s", jobPath(id), attempt, unsealed)
	return fmt.Appendf(nil, sealFormat, mac.Sum(nil))
}

// checkSeal passes any save if an attempt that does not seal may have made it.
func (l *loader) checkSeal(v Version, m *parcel.Manifest) error {
	key := l.resume[0].GetSealedWith()
	if key == nil {
		return nil
	}
	if end := bytes.IndexByte(m.Note, ',') + 1; end > 0 {
		unsealed, err := m.WithNote(append([]byte("{"), m.Note[end:]...))
		if err == nil && hmac.Equal(m.Note[:end], sealOf(key, l.id, v.Attempt, unsealed.Hash)) {
			return nil
		}
	}
	return fmt.Errorf("no pilot of this job has sealed it: %w", parcel.ErrCorrupt)
}
