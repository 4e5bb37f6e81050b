package parcel

import "slices"

// WithNote returns the manifest of the same files under another note.
func (m *Manifest) WithNote(note []byte) (*Manifest, error) {
	return newManifest(slices.Clone(m.Files), note)
}

// WithNote is the same for a parcel. It reads no file.
func (p *Parcel) WithNote(note []byte) (*Parcel, error) {
	m, err := p.Manifest.WithNote(note)
	return &Parcel{m, p.sources}, err
}
